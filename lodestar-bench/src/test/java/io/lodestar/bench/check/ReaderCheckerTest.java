package io.lodestar.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadFile;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderCheckerTest {
  private static final long NO_OFFSET = -1;

  private final Workload workload = createWorkload();
  private final TableModel table = TableModel.createModels(workload, "").getFirst();
  private final Violations violations = new Violations();
  private final TableChecker checker = new TableChecker(workload, table, null, violations);

  /** Windows have 16 offsets, and the table ends at 40. */
  @ParameterizedTest
  @CsvSource({
    "21, -1, true",
    "21, 21, true",
    "21, 31, true",
    "21, 32, true",
    "16, 16, true",
    "35, 39, true",
    "21, -1, false",
    "21, 21, false",
    "16, -1, false",
    "35, -1, false",
    "35, 35, false"
  })
  void comparesEveryChangeAfterPreload(
      long preloadEndOffset, long corruptOffset, boolean verifiesDuringPreload) {
    assertThat(checker.getWindowSize()).isEqualTo(16);
    long[] preloadEndOffsets = {preloadEndOffset};
    var verifier = new ReaderChecker(checker, "verifier", null);
    long markOffset = verifiesDuringPreload ? preloadEndOffset : 0;
    readChanges(verifier, markOffset, NO_OFFSET);
    verifier.markPreloadEnd(preloadEndOffsets);
    readChanges(verifier, 40, NO_OFFSET);
    var reader = new ReaderChecker(checker, "reader", null);
    reader.skipPreload(new int[] {0}, preloadEndOffsets);
    assertThat(reader.getPosition(0)).isEqualTo(preloadEndOffset);

    readChanges(reader, 40, corruptOffset);
    verifier.completeFinalWindows(new long[] {40});
    reader.completeFinalWindows(new long[] {40});

    assertThat(violations.getSummary().countViolations())
        .isEqualTo(corruptOffset == NO_OFFSET ? 0 : 1);
  }

  private void readChanges(ReaderChecker reader, long endOffset, long corruptOffset) {
    var change = new Change(table.getAllColumns().length);
    for (long offset = reader.getPosition(0); offset < endOffset; offset++) {
      change.reset(Change.Type.INSERT, 0, offset);
      for (int column : table.getAllColumns()) {
        change.getRow().setLong(column, offset == corruptOffset ? -1 : offset);
      }
      reader.checkChange(change);
    }
  }

  private static Workload createWorkload() {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads/memory.yaml"));
    file.setRate(10);
    file.scaleTables("keys", 100);
    file.setField("tables.0.buckets", "1");
    return file.toWorkload();
  }
}
