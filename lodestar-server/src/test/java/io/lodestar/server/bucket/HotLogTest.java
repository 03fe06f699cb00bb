package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.Replica.Command;
import io.lodestar.server.replication.Replica.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A search by timestamp whose WAL read is concurrent with a close or a compaction. */
class HotLogTest {
  private final LogState state = new LogState();
  private final List<Command> commands = new ArrayList<>();
  private final CompletableFuture<CommandBatch> walRead = new CompletableFuture<>();
  private final CompletableFuture<Long> searchResult = new CompletableFuture<>();
  private final HotLog hotLog =
      new HotLog(0, createReplica(), state, new HotLogIndex(state.getPosition()));

  @BeforeEach
  void startSearch() {
    var entry = new EntryBuilder(state.getPosition());
    for (long index = 1; index <= 3; index++) {
      entry.addChangeCount(1);
      byte[] payload = entry.seal(/* nowMicros= */ 10 * index);
      state.apply(index, payload, 0);
      commands.add(new Command(index, payload));
    }
    hotLog.findOffset(/* timestampMicros= */ 25, searchResult::complete);
  }

  @Test
  void searchReturnsFirstOffsetAtOrAfterTimestamp() {
    walRead.complete(new CommandBatch(commands, 4));

    assertThat(searchResult).isCompletedWithValue(2L);
  }

  @Test
  void closeDuringSearchReturnsNotLeader() {
    hotLog.close();
    walRead.complete(new CommandBatch(commands, 4));

    assertThat(searchResult).isCompletedWithValue(Changelog.NOT_LEADER);
  }

  @Test
  void removalOfUntieredEntriesDuringSearchReturnsNotLeader() {
    walRead.complete(null);

    assertThat(searchResult).isCompletedWithValue(Changelog.NOT_LEADER);
  }

  @Test
  void compactionDuringSearchReturnsBelowHotLog() {
    hotLog.cut(state.getPosition());
    walRead.complete(null);

    assertThat(searchResult).isCompletedWithValue(Changelog.BELOW_HOT_LOG);
  }

  @SuppressWarnings("unchecked")
  private Replica createReplica() {
    return Reflection.newProxy(
        Replica.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "readEntries" -> walRead.thenAccept((Consumer<CommandBatch>) arguments[3]);
              case "getLogStartIndex" -> 0L;
              case "compactLog" -> true;
              default -> throw new UnsupportedOperationException("method=" + method.getName());
            });
  }
}
