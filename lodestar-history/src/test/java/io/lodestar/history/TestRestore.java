package io.lodestar.history;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.history.restore.CopyPlanner;
import io.lodestar.history.restore.HistoryLinker;
import io.lodestar.history.restore.RestoreStep;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The controller's part of a restore, done synchronously. */
public final class TestRestore {
  private final TestTable source;
  private final TableStore store;
  private Head head;

  /** Links the history of {@code point}, whose changes are those of {@code source}. */
  public TestRestore(TestTable source, RestorePoint point) throws IOException {
    this.source = source;
    var uuid = new UUID(source.random.nextLong(), 2);
    store = source.reader.getStore().getTable(uuid);
    var linker = new HistoryLinker(source.reader.getStore(), point, uuid);
    head = linker.createEmptyHead(source.nowMicros);
    while (!linker.isFinished(head)) {
      runStep(linker.planStep(head), linker.getNextDefinition(head));
    }
  }

  public Head getHead() {
    return head;
  }

  /** Opens the newest head without the cache, which could hide a deleted object. */
  public RangeIndex openIndex() {
    return TestTable.createReader(store.getBlobStore()).openIndex(head.table());
  }

  public void copyCurrentRows() throws IOException {
    for (RestoreStep step; (step = createPlanner().planCurrentRows()) != null; ) {
      runStep(step);
    }
  }

  public void copyOldHistory() throws IOException {
    for (Compaction copy; (copy = CopyPlanner.selectSegment(head, 0)) != null; ) {
      runStep(createPlanner().planSegment(copy.segments().getFirst()));
    }
    for (RestoreStep step; (step = createPlanner().planOldBases(0)) != null; ) {
      runStep(step);
    }
  }

  private CopyPlanner createPlanner() {
    return new CopyPlanner(store, head, 0, ChangelogFileWriter.NO_RATE_LIMIT);
  }

  private void runStep(RestoreStep step) throws IOException {
    runStep(step, head.table());
  }

  private void runStep(RestoreStep step, TableInfo table) throws IOException {
    List<MaintenanceTask.Result> results = new ArrayList<>();
    for (MaintenanceTask task : step.tasks()) {
      results.add(source.runTask(task));
    }
    var context =
        new Commit.Context(
            store,
            new UUID(0, 1),
            source.options.baseMinChanges(),
            table,
            source.nowMicros,
            source.nowMicros,
            source.random.nextLong());
    Commit commit = Commit.write(head, step.updateFactory().apply(results), context);
    store.writeMarker(commit.createMarker());
    head = commit.head();
  }
}
