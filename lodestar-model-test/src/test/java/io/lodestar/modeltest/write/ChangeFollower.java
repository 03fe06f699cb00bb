package io.lodestar.modeltest.write;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameChanges;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.TableModel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A stream from {@code LATEST} that checks each change as it is written, so that a wrong write is
 * reported with its interface. It gives the model the changes' timestamps.
 */
final class ChangeFollower implements AutoCloseable {
  /** All processes share one clock, but a server may read it coarsely. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(1);

  private final TableModel model;
  private final ChangeStream stream;
  private final Instant openTime = Instant.now();
  private Map<Integer, Long> verifiedOffsets;

  ChangeFollower(RandomTable table) {
    model = table.model();
    stream =
        table
            .getHandle(ClientRole.FOLLOW)
            .openStream(StreamOptions.DEFAULT.withStart(StreamStart.LATEST));
    verifiedOffsets = model.getEndOffsets();
  }

  /** Reads the changes since the last call. The schema must not have changed among them. */
  void verifyNewChanges(String writer) {
    List<ModelChange> actual = new ArrayList<>();
    int changeCount = model.listChanges(verifiedOffsets, model.getEndOffsets()).size();
    while (actual.size() < changeCount) {
      Change change = stream.nextChange(ModelCluster.TIMEOUT);
      assertThat(change)
          .as("change %s of %s from %s", actual.size(), changeCount, writer)
          .isNotNull();
      assertThat(change.timestamp())
          .isBetween(openTime.minus(CLOCK_TOLERANCE), Instant.now().plus(CLOCK_TOLERANCE));
      assertThat(change.offset())
          .as("offset of %s from %s", change, writer)
          .isLessThan(model.getEndOffsets().get(change.bucket()));
      model.setTimestamp(change.bucket(), change.offset(), change.timestamp());
      actual.add(ClientObjects.toModelChange(change));
    }
    assertSameChanges(
        "a live stream of the changes from " + writer,
        ModelChange.projectAll(
            model.listChanges(verifiedOffsets, model.getEndOffsets()), model.getSchema().columns()),
        actual);
    verifiedOffsets = model.getEndOffsets();
  }

  @Override
  public void close() {
    stream.close();
  }
}
