package io.lodestar.bench.check;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.store.BucketOffsets;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.bench.store.Digests;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WriteLedgerTest {
  private static final int WINDOW_SIZE = 32;

  private final Workload workload = createWorkload();
  private final TableModel table = TableModel.createModels(workload, "").getFirst();
  private final Violations violations = new Violations();
  private final TableChecker checker = new TableChecker(workload, table, null, violations);
  private final List<Change> changes = new ArrayList<>();
  private long earliestOffset;

  @Test
  void countsExpiredWindowAsUncheckedAndChecksTheNext() throws Exception {
    appendUndecidableWindow(createIncrement(0));
    appendChange(createIncrement(100));
    earliestOffset = WINDOW_SIZE;

    Violations.Summary summary = reconcileWrites();

    assertThat(summary.counts()).isEqualTo(Map.of(Promise.P5, 1L));
    assertThat(summary.uncheckedCount()).isEqualTo(1);
  }

  @Test
  void acceptsUnknownIncrementsAfterSearchReachesStepLimit() throws Exception {
    appendUndecidableWindow(createIncrement(0));
    for (int key = 0; key < 8; key++) {
      appendChange(createIncrement(key));
      appendChange(createIncrement(24 + key));
    }
    for (int key = 100; key < 106; key++) {
      appendUnknownWrite(createIncrement(key));
    }

    Violations.Summary summary = reconcileWrites();

    assertThat(summary.examples()).isEmpty();
    assertThat(summary.uncheckedCount()).isEqualTo(1);
  }

  @Test
  void reportsDuplicateIncrementAfterSearchReachesStepLimit() throws Exception {
    appendUndecidableWindow(createIncrement(0));
    appendChange(createIncrement(31));
    appendChange(createIncrement(31));

    Violations.Summary summary = reconcileWrites();

    assertThat(summary.counts()).isEqualTo(Map.of(Promise.P5, 1L));
    assertThat(summary.uncheckedCount()).isEqualTo(1);
  }

  @Test
  void reportsDuplicateOfWriteIdInUncheckedWindow() throws Exception {
    appendUndecidableWindow(createInsert(0));
    appendChange(createInsert(0));

    Violations.Summary summary = reconcileWrites();

    assertThat(summary.counts()).isEqualTo(Map.of(Promise.P5, 1L));
    assertThat(summary.uncheckedCount()).isEqualTo(1);
  }

  @Test
  void countsUndecidableDuplicateIncrementAsUnchecked() throws Exception {
    appendUndecidableWindow(createIncrement(0));
    appendChange(createIncrement(23));

    assertThat(reconcileWrites().uncheckedCount()).isPositive();
  }

  @Test
  void reportsDuplicateIncrementInLaterWindow() throws Exception {
    appendUnknownWrite(createIncrement(0));
    for (int key = 1; key < WINDOW_SIZE; key++) {
      appendAcknowledgedWrite(createIncrement(key));
    }
    appendChange(createIncrement(0));

    Violations.Summary summary = reconcileWrites();

    assertThat(summary.counts()).isEqualTo(Map.of(Promise.P5, 1L));
    assertThat(summary.uncheckedCount()).isZero();
  }

  @Test
  void reportsLostIncrementAfterSearchReachesStepLimit() throws Exception {
    appendUndecidableWindow(createIncrement(0));
    checker.checkAppliedWrite(31, -1, digestWrite(createIncrement(31)), 0, WINDOW_SIZE);

    assertThat(reconcileWrites().counts()).isEqualTo(Map.of(Promise.P1, 1L));
  }

  /**
   * Appends one change for each of the keys 0 to 31, each of which has one unknown write. The
   * increments of keys 8 to 23 are those writes, and the other increments are acknowledged ones.
   * That subset is beyond the step limit in both search orders.
   */
  private void appendUndecidableWindow(Change firstChange) {
    assertThat(checker.getWindowSize()).isEqualTo(WINDOW_SIZE);
    for (int key = 0; key < WINDOW_SIZE; key++) {
      Change change = key == 0 ? firstChange : createIncrement(key);
      if (change.getType() == Change.Type.INSERT || (key >= 8 && key < 24)) {
        appendUnknownWrite(change);
      } else {
        appendAcknowledgedWrite(change);
        checker.recordUnknownWrite(digestWrite(change));
      }
    }
  }

  private void appendAcknowledgedWrite(Change change) {
    checker.checkAppliedWrite(0, -1, digestWrite(change), 0, changes.size());
    appendChange(change);
  }

  private void appendUnknownWrite(Change change) {
    checker.recordUnknownWrite(digestWrite(change));
    appendChange(change);
  }

  private void appendChange(Change change) {
    int offset = changes.size();
    change.reset(change.getType(), 0, offset);
    changes.add(change);
    checker.streamed.addValue(
        0, checker.getWindow(offset), WriteLedger.createTerm(digestWrite(change), offset));
  }

  private long digestWrite(Change change) {
    return Digests.digestColumns(
        change.getRow(), StreamVerifier.getWriteKind(table, change).writtenColumns());
  }

  /** Returns an update that leaves the write id unchanged. */
  private Change createIncrement(int key) {
    Change change = createInsert(key);
    change.reset(Change.Type.UPDATE, 0, 0);
    return change;
  }

  private Change createInsert(int key) {
    var change = new Change(table.getAllColumns().length);
    change.getRow().setLong(0, key);
    // The operation index of this write id is that of a write of all columns.
    change.getRow().setLong(table.getWriteIdColumn(), Long.MAX_VALUE);
    return change;
  }

  private Violations.Summary reconcileWrites() throws InterruptedException {
    StoreTable store =
        Reflection.newProxy(
            StoreTable.class,
            (_, method, arguments) -> {
              if (method.getName().equals("getBucketOffsets")) {
                return List.of(new BucketOffsets(earliestOffset, changes.size(), changes.size()));
              }
              assertThat(method.getName()).isEqualTo("openStream");
              return openStream((Long) ((Map<?, ?>) arguments[0]).get(0));
            });
    new WriteLedger(checker, store, Duration.ofMinutes(1))
        .reconcileWrites(List.of(checker.exportState()), List.of(), new long[] {changes.size()});
    return violations.getSummary();
  }

  private ChangeStream openStream(long startOffset) {
    checkState(startOffset >= earliestOffset, "startOffset=%s has expired", startOffset);
    return new ChangeStream() {
      @Override
      public void pollChanges(Duration timeout, Consumer<Change> consumer) {
        changes.stream().skip(startOffset).forEach(consumer);
      }

      @Override
      public void close() {}
    };
  }

  private static Workload createWorkload() {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads/checkout-hot.yaml"));
    file.setRate(10);
    file.scaleTables("keys", 1_500_000);
    file.setField("tables.0.buckets", "1");
    return file.toWorkload();
  }
}
