package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Streams;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BasePageRecovery;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.metadata.Base;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Recovers the base at an earliest offset without the markers of earlier commits. */
class EarliestBaseRecoveryTest {
  private final TestTable table = new TestTable(new MemoryFileIO().openStore(), 1, 1, Map.of());

  @Test
  void earlierPageSuppliesTheBaseWithoutManifests() throws IOException {
    Base expected = writeHistory(2, /* isEmpty= */ false);
    deleteObjects(name -> name.endsWith(".avro"));

    assertThat(recoverEarliestBase()).contains(expected);
  }

  @Test
  void storedChangeSuppliesTheTimestamp() throws IOException {
    Base expected = writeHistory(7, /* isEmpty= */ false);
    deleteObjects(name -> name.endsWith(".bases"));

    assertThat(recoverEarliestBase()).contains(expected.withCommit(expected.sequence(), 0));
  }

  @Test
  void nextChangeBoundsTheTimestampOfRemovedChange() throws IOException {
    Base expected = writeHistory(2, /* isEmpty= */ false);
    deleteObjects(name -> name.endsWith(".bases"));

    Base base = recoverEarliestBase().orElseThrow();

    assertThat(base.files()).isEqualTo(expected.files());
    assertThat(base.timestamp())
        .isEqualTo(table.changes.getFirst().get((int) expected.endOffset()).timestamp());
  }

  @Test
  void baseWithoutRowsIsRecovered() throws IOException {
    writeHistory(2, /* isEmpty= */ true);
    deleteObjects(name -> name.endsWith(".bases"));

    assertThat(recoverEarliestBase().orElseThrow().files()).isEmpty();
  }

  @Test
  void baseWithLostFileIsNotTakenForEmpty() throws IOException {
    String lostName = writeHistory(2, /* isEmpty= */ false).files().getFirst().name();
    deleteObjects(name -> name.endsWith(".bases") || name.equals(lostName));

    assertThat(recoverEarliestBase()).isEmpty();
  }

  @Test
  void baseWithLostManifestIsNotTakenForEmpty() throws IOException {
    writeHistory(2, /* isEmpty= */ false);
    String lostName = table.getHead().basePages().get(0).allBasesManifest().name();
    deleteObjects(name -> name.endsWith(".bases") || name.equals(lostName));

    assertThat(recoverEarliestBase()).isEmpty();
  }

  /** Returns the earliest base, which follows {@code fileCount} files and precedes another base. */
  private Base writeHistory(int fileCount, boolean isEmpty) throws IOException {
    for (int index = 0; index < fileCount; index++) {
      table.tierChanges();
    }
    Base earliest = isEmpty ? writeBase().withFiles(List.of()) : writeBase();
    table.commitUpdate(new HistoryUpdate.AddBases(List.of(earliest)));
    for (int index = 0; index < 3; index++) {
      table.tierChanges();
    }
    Base newest =
        isEmpty
            ? Base.of(0, table.getHead().tiered().offsets()[0], table.nowMicros, List.of())
            : writeBase();
    // An earlier retention would prevent the merge of eight segments.
    table.info = table.info.withOptions(Map.of(Retention.OPTION, "1min"));
    table.commitUpdate(new HistoryUpdate.AddBases(List.of(newest)));
    table.commitUpdate(
        new HistoryUpdate.ExpireHistory(ImmutableSortedMap.of(0, earliest.endOffset())));
    assertThat(table.getHead().earliestOffsets()).containsExactly(earliest.endOffset());
    return table.openIndex().findEarliestBase(0);
  }

  private Base writeBase() throws IOException {
    var task = new BaseTask(table.info, table.getHead().sequence(), List.of(0), 1 << 20);
    return table.runTask(task).bases().getFirst();
  }

  private Optional<Base> recoverEarliestBase() throws IOException {
    String pageName = table.getHead().basePages().get(0).name();
    deleteObjects(name -> name.startsWith("commits/") || name.equals(pageName));
    return new BasePageRecovery(table.store.withPrivateCache(0), table.getHead(), 0, 0)
        .recoverBases()
        .map(List::getFirst);
  }

  private void deleteObjects(Predicate<String> filter) {
    table.store.delete(Streams.stream(table.store.listAll()).filter(filter).toList());
  }
}
