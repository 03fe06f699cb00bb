package io.lodestar.history.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.Retention;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.MicroBatches;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;

class IcebergStreamTest {
  /** The retention limits a merge to older segments, so a commit writes two manifests. */
  @Test
  void microBatchHasTheFileOfACommitThatMergesOlderSegments() throws IOException {
    var table =
        new TestTable(new MemoryFileIO().openStore(), 2, 1, Map.of(Retention.OPTION, "20m"));
    for (int commit = 0; commit < 20; commit++) {
      table.tierChanges();
      Table changelog = table.openIcebergTable(TableKind.CHANGELOG);
      var batch =
          MicroBatches.from(changelog.currentSnapshot(), changelog.io())
              .specsById(changelog.specs())
              .generate(0, Long.MAX_VALUE, /* scanAllFiles= */ false);
      assertThat(batch.tasks()).as("commit %d", commit).hasSize(1);
    }
  }
}
