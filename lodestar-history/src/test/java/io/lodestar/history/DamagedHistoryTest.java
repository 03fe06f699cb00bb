package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.RepairTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.CorruptFileException;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.io.DelegateFileIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DamagedHistoryTest {
  enum Damage {
    DELETED,
    TRUNCATED,
    BIT_FLIPPED
  }

  private final MemoryFileIO io = new MemoryFileIO();
  private final TestTable table = new TestTable(io.openStore(), 3, 5, Map.of());

  @BeforeEach
  void writeHistory() throws IOException {
    tierChanges();
    addBases();
    tierChanges();
    addBases();
    table.tierChanges();
  }

  @ParameterizedTest
  @EnumSource
  void readsAndNewBasesAvoidDamagedBases(Damage damage) throws IOException {
    // With the last file damaged, a reader has already returned rows of the base.
    table
        .store
        .readBasePage(table.getHead(), 0)
        .bases()
        .forEach(base -> damageFile(base.files().getLast().name(), damage));
    table.verifyHistory(table.openIndex());
    tierChanges();
    assertThat(addBases()).hasSize(3);
    table.verifyHistory(table.openIndex());
  }

  @ParameterizedTest
  @EnumSource
  void restoreRecomputesDamagedBase(Damage damage) throws IOException {
    damageFile(getNewestBase(1).files().getLast().name(), damage);
    RangeIndex copy = table.reader.openIndex(table.restoreCopy(Long.MAX_VALUE));
    verifyBaseFiles(copy);
    table.verifyHistory(copy);
  }

  @ParameterizedTest
  @CsvSource({"0, it is empty", "5, it is truncated", "20, it is truncated"})
  void truncatedDocumentIsNamedWithTheCause(int length, String expectedCause) {
    String name = "metadata/document";
    String location = table.store.getLocation(name);
    table.store.writeDocument(name, table.getHead());
    io.getObjects().compute(location, (_, bytes) -> Arrays.copyOf(bytes, length));

    assertThatThrownBy(() -> table.store.readDocument(name, Map.class))
        .hasMessage(location + " is damaged: " + expectedCause);
  }

  @ParameterizedTest
  @EnumSource
  void restoreNamesDamagedChangelogFile(Damage damage) {
    String name =
        table.store.readIndex(table.getHead().segments().getFirst()).getFileNames().getFirst();
    damageFile(name, damage);
    assertThatThrownBy(() -> table.restoreCopy(Long.MAX_VALUE))
        .hasMessageContaining(table.store.getLocation(name));
  }

  @ParameterizedTest
  @EnumSource
  void damagedUploadsFailTheirWriters(Damage damage) throws IOException {
    tierChanges();
    io.setFaultInjector(
        (operation, location) -> {
          if (operation == MemoryFileIO.Operation.WRITE_RESPONSE && location.endsWith(".parquet")) {
            damageFile(location.substring(table.store.getLocation("").length()), damage);
          }
          return false;
        });

    assertThatThrownBy(this::prepareCompaction).isInstanceOf(UnreadableFileException.class);
    assertThat(addBases()).isEmpty();
    assertThatThrownBy(table::writeFile).isInstanceOf(UnreadableFileException.class);
  }

  @ParameterizedTest
  @EnumSource
  void repeatedTaskRewritesDamagedResult(Damage damage) throws IOException {
    damageFile(prepareCompaction().files().getFirst().name(), damage);
    table.commitUpdate(table.runCompaction(table.getHead().compactions().getFirst()));

    table.verifyHistory(table.openIndex());
  }

  @Test
  void collectionKeepsInputsOfLostCompactedFile() throws IOException {
    String input =
        table.store.readIndex(table.getHead().segments().getFirst()).getFileNames().getFirst();
    HistoryUpdate.ReplaceSegments compaction = prepareCompaction();
    table.commitUpdate(compaction);
    String outputLocation = table.store.getLocation(compaction.files().getFirst().name());
    byte[] output = io.getObjects().remove(outputLocation);
    table.collectGarbage();
    assertThat(table.store.listAll()).contains(input);

    io.getObjects().put(outputLocation, output);
    table.collectGarbage();
    assertThat(table.store.listAll()).doesNotContain(input);
  }

  @ParameterizedTest
  @EnumSource
  void damagedCollectionFenceFailsNoRead(Damage damage) throws IOException {
    table.collectGarbage();
    damageFile("fence", damage);
    table.verifyHistory(table.openIndex());
  }

  @Test
  void emptyListingHidesNoCommitAfterCollection() throws IOException {
    table.collectGarbage();
    table.tierChanges();
    DelegateFileIO unlisted =
        Reflection.newProxy(
            DelegateFileIO.class,
            (_, method, arguments) ->
                method.getName().equals("listPrefix") ? List.of() : method.invoke(io, arguments));
    var blobs = new BlobStore(unlisted, MemoryFileIO.ROOT, BlobStore.Signer.NONE);

    assertThat(TestTable.createReader(blobs).openIndex(table.info).getHead().sequence())
        .isEqualTo(table.getHead().sequence());
  }

  @Test
  void restoreWithoutOldHistoryNeedsNoFileBelowTheNewestBases() throws IOException {
    damageFile(
        table.store.readIndex(table.getHead().segments().getFirst()).getFileNames().getFirst(),
        Damage.DELETED);
    RangeIndex copy =
        table.reader.openIndex(table.restoreCopy(Long.MAX_VALUE, RestorePoint::withoutOldHistory));
    assertThat(copy.getHead().earliestOffsets()[0]).isEqualTo(getNewestBase(0).endOffset());
    assertThat(copy.getHead().tiered().offsets()).isEqualTo(table.getHead().tiered().offsets());
    table.verifyHistory(copy);
  }

  @Test
  void restoreDetectsDamagedCopy() {
    io.setFaultInjector(
        (operation, location) -> {
          if (operation == MemoryFileIO.Operation.WRITE_RESPONSE && location.endsWith(".parquet")) {
            io.getObjects().get(location)[10] ^= 1;
          }
          return false;
        });
    assertThatThrownBy(() -> table.restoreCopy(Long.MAX_VALUE))
        .hasMessageContainingAll("cannot copy", "checksum");
  }

  @Test
  void repairReplacesOnlyTheDamagedBase() throws IOException {
    damageFile(getNewestBase(1).files().getFirst().name(), Damage.BIT_FLIPPED);
    List<Base> repaired = repairNewestBases();
    assertThat(repaired).extracting(Base::bucket).containsExactly(1);
    table.commitUpdate(new HistoryUpdate.ReplaceBases(repaired));
    table.collectGarbage();
    verifyBaseFiles(table.openIndex());
    table.verifyHistory(table.openIndex());
  }

  @Test
  void baseWhoseChangesExpiredFailsWithItsName() throws IOException {
    table.info = table.info.withOptions(Map.of(Retention.OPTION, "1s"));
    table.nowMicros += TimeUnit.HOURS.toMicros(1);
    table.expireHistory();
    String name = getNewestBase(1).files().getFirst().name();
    damageFile(name, Damage.DELETED);
    String[] expectedParts = {table.store.getLocation(name), "cannot be recomputed"};

    assertThatThrownBy(() -> table.verifyHistory(table.openIndex()))
        .hasMessageContainingAll(expectedParts);
    assertThatThrownBy(() -> table.restoreCopy(Long.MAX_VALUE))
        .hasMessageContainingAll(expectedParts);
    assertThatThrownBy(this::repairNewestBases).hasMessageContainingAll(expectedParts);
    tierChanges();
    assertThat(addBases()).extracting(Base::bucket).containsExactly(0, 2);
  }

  @Test
  void verifierCoversEveryByte() {
    FileSlice slice = table.store.getSlices(0, getNewestBase(0).files()).getFirst();
    byte[] content = io.getObjects().get(slice.location());
    for (int position = 0; position < content.length; position++) {
      content[position] ^= 1;
      assertThatThrownBy(
              () -> FileVerifier.verifyFile(table.store.createOpener(), slice), "byte %d", position)
          .isInstanceOf(CorruptFileException.class);
      content[position] ^= 1;
    }
  }

  private HistoryUpdate.ReplaceSegments prepareCompaction() throws IOException {
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    return table.prepareCompaction();
  }

  private void tierChanges() throws IOException {
    for (int round = 0; round < 15; round++) {
      table.tierChanges();
    }
  }

  @CanIgnoreReturnValue
  private List<Base> addBases() throws IOException {
    List<Base> bases =
        table
            .runTask(new BaseTask(table.info, table.getHead().sequence(), List.of(0, 1, 2), 0))
            .bases();
    table.commitUpdate(new HistoryUpdate.AddBases(bases));
    return bases;
  }

  private List<Base> repairNewestBases() throws IOException {
    var endOffsets =
        ImmutableSortedMap.of(0, getNewestBase(0).endOffset(), 1, getNewestBase(1).endOffset());
    return table
        .runTask(new RepairTask(table.info, table.getHead().sequence(), endOffsets))
        .bases();
  }

  private Base getNewestBase(int bucket) {
    Base base = table.openIndex().findBase(bucket, Long.MAX_VALUE);
    assertThat(base.files()).hasSizeGreaterThan(1);
    return base;
  }

  private void damageFile(String name, Damage damage) {
    String location = table.store.getLocation(name);
    byte[] content = io.getObjects().get(location);
    switch (damage) {
      case DELETED -> io.getObjects().remove(location);
      case TRUNCATED -> io.getObjects().put(location, Arrays.copyOf(content, content.length / 2));
      case BIT_FLIPPED -> content[Math.min(100, content.length - 1)] ^= 1;
    }
  }

  private static void verifyBaseFiles(RangeIndex index) throws IOException {
    for (Base base : index.getStore().readBasePage(index.getHead(), 0).bases()) {
      for (FileSlice slice : index.getStore().getSlices(base.bucket(), base.files())) {
        FileVerifier.verifyFile(index.createOpener(), slice);
      }
    }
  }
}
