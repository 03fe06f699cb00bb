package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.MetadataChecker;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.TableStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpgradeRepairTest {
  @Test
  void firstCommitAfterUpgradeRepairsLostPage() throws IOException {
    var table = new TestTable(new MemoryFileIO().openStore(), 4, 1, Map.of());
    for (int round = 0; round < 60; round++) {
      table.tierChanges();
      table.runMaintenance();
    }
    Head current = table.getHead();
    Head parent =
        current.withIcebergTables(
            current.changelogTable(), current.snapshotTable(), IcebergState.EMPTY);
    TableStore store = table.store.withPrivateCache(0);
    List<Base> expectedBases = store.readBasePage(parent, 0).bases();
    String pageName = parent.basePages().firstEntry().getValue().name();
    store.delete(List.of(pageName));
    assertThat(parent.needsIcebergUpgrade()).isTrue();

    Head head =
        Commit.write(
                parent,
                new HistoryUpdate.RepairMetadata(
                    Set.of(pageName), List.of(), Map.of(pageName, expectedBases)),
                new Commit.Context(store, 1, table.info, 0, 0, 1))
            .head();

    assertThat(head.needsIcebergUpgrade()).isFalse();
    assertThat(store.readBasePage(head, 0).bases()).isEqualTo(expectedBases);
    assertThat(MetadataChecker.findDamage(store, head)).isEmpty();
  }
}
