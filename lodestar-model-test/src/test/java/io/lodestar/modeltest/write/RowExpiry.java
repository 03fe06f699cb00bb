package io.lodestar.modeltest.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.TableModel;
import java.util.Random;

/**
 * Sets a short TTL until all rows have expired. The model takes only their order from the server.
 */
final class RowExpiry {
  private RowExpiry() {}

  static void expireAllRows(RandomTable table, Random random) {
    TableModel model = table.model();
    int rowCount = model.computeSnapshot(model.getEndOffsets()).size();
    try (ChangeStream stream =
        table
            .getHandle(ClientRole.FOLLOW)
            .openStream(StreamOptions.DEFAULT.withStart(StreamStart.LATEST))) {
      table.setTtl(random, "1s");
      for (int index = 0; index < rowCount; index++) {
        Change change = stream.nextChange(ModelCluster.TIMEOUT);
        assertThat(change).as("expiry %s of %s", index, rowCount).isNotNull();
        model.expireRow(ClientObjects.toModelRow(change.before()), change.timestamp());
      }
    }
    table.setTtl(random, random.nextBoolean() ? "forever" : "30d");
  }
}
