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
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table has lost its base page before the first commit after an upgrade. */
class UpgradeRepairTest {
  private final TestTable table = new TestTable(new MemoryFileIO().openStore(), 4, 1, Map.of());
  private final TableStore store = table.store.withPrivateCache(0);
  private Head parent;
  private List<Base> expectedBases;
  private String pageName;

  @BeforeEach
  void loseBasePage() throws IOException {
    for (int round = 0; round < 60; round++) {
      table.tierChanges();
      table.runMaintenance();
    }
    Head current = table.getHead();
    parent =
        current.withIcebergTables(
            current.changelogTable(), current.snapshotTable(), IcebergState.EMPTY);
    expectedBases = store.readBasePage(parent, 0).bases();
    pageName = parent.basePages().firstEntry().getValue().name();
    store.delete(List.of(pageName));
  }

  @Test
  void firstCommitAfterUpgradeRepairsLostPage() {
    verifyRepair(parent);
  }

  @Test
  void otherCommitsDeferTheUpgrade() {
    Head head = writeCommit(parent, new HistoryUpdate.AppendFiles(List.of()));

    assertThat(head.needsIcebergUpgrade()).isTrue();
    assertThat(head.snapshotTable().snapshots()).hasSize(1);
    assertThat(MetadataChecker.findDamage(store, head)).containsOnlyKeys(pageName);
    verifyRepair(head);
  }

  private void verifyRepair(Head damaged) {
    Head head =
        writeCommit(
            damaged,
            new HistoryUpdate.RepairMetadata(
                Set.of(pageName), List.of(), Map.of(pageName, expectedBases)));

    assertThat(head.needsIcebergUpgrade()).isFalse();
    assertThat(store.readBasePage(head, 0).bases()).isEqualTo(expectedBases);
    assertThat(MetadataChecker.findDamage(store, head)).isEmpty();
  }

  private Head writeCommit(Head previous, HistoryUpdate update) {
    return Commit.write(
            previous, update, new Commit.Context(store, new UUID(0, 1), 1, table.info, 0, 0, 1))
        .head();
  }
}
