package io.lodestar.server.history.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.history.state.TableHistory;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EpochRecorderTest {
  @Test
  void epochThatPrecedesTheRecordStartsAtOffsetZero() {
    var table = new TableInfo(1, new UUID(1, 2), "t", Schema.parse("id INT", "id"), 2, 1, Map.of());
    String json = new String(Json.encode(Head.createEmpty(table, 0)), UTF_8);
    Head legacy =
        Json.decodeKnownFields(json.replace("epochs", "unknown").getBytes(UTF_8), Head.class);
    var state = new TableHistory(2);
    state.raiseEpoch(1, 3);

    assertThatThrownBy(() -> EpochRecorder.checkMigrated(legacy)).hasMessageContaining("epochs");
    assertThat(new EpochRecorder().findUpdate(legacy, state))
        .isEqualTo(
            new HistoryUpdate.StartEpochs(new TreeMap<>(Map.of(1, new EpochHistory.Start(3, 0)))));
  }
}
