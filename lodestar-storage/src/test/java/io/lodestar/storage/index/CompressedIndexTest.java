package io.lodestar.storage.index;

import static io.lodestar.storage.index.IndexContract.checkAllRows;
import static io.lodestar.storage.index.IndexContract.fillBuckets;
import static io.lodestar.storage.index.IndexContract.openBuckets;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.ModelBucket.RowKey;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an index of compressible rows with a model, while its symbol tables change. */
final class CompressedIndexTest {
  private static final long MEMORY_BYTES = 2 << 20;
  private static final int ROW_COUNT = 6000;
  private static final int SYMBOL_FILE_LENGTH = (32 << 10) + 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final IndexHarness harness =
      new IndexHarness(disk, Path.of("/index"), new IndexOptions(MEMORY_BYTES), random);
  private final List<ModelBucket> buckets = openBuckets(harness, 2);

  CompressedIndexTest() throws IOException {}

  @Test
  void mergesConvertRowsWhenTheValuesOrTheSettingChange() throws IOException {
    long plainBytes = rewriteRows(0);
    assertThat(listSymbolFiles()).as("symbols of random values").isEmpty();
    assertThat(rewriteRows(1)).isLessThan(plainBytes * 3 / 4);
    List<Path> firstSymbols = listSymbolFiles();
    assertThat(firstSymbols).hasSize(1);

    assertThat(rewriteRows(2)).isLessThan(plainBytes * 3 / 4);
    assertThat(listSymbolFiles()).hasSize(1).isNotEqualTo(firstSymbols);

    harness.setOptions(new IndexOptions(MEMORY_BYTES, new EngineOptions(Long.MAX_VALUE, false)));
    assertThat(rewriteRows(2)).isGreaterThan(plainBytes * 9 / 10);
    assertThat(listSymbolFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void matchesModelAcrossCrashesAndChangesOfTheSetting(long seed) throws IOException {
    var operations = new SplittableRandom(seed);
    for (int round = 0; round < 4; round++) {
      int vocabulary = 1 + operations.nextInt(3);
      buckets.forEach(bucket -> bucket.vocabulary = vocabulary);
      fillBuckets(harness, buckets, 3000);
      for (int i = 0; i < 3000; i++) {
        IndexContract.runRandomOperation(harness, buckets, operations);
      }
      disk.losePower(operations);
      var engine = new EngineOptions(Long.MAX_VALUE, operations.nextInt(4) > 0);
      harness.setOptions(new IndexOptions(MEMORY_BYTES >> operations.nextInt(3), engine));
      restartIndex(/* mayBeLost= */ false);
      checkAllRows(harness, buckets);
      buckets.forEach(bucket -> assertThat(bucket.corruption).isNull());
    }
  }

  @Test
  void writesSymbolsAgainAfterFailedFlushAndDeletesThemWithTheLastRun() throws IOException {
    for (ModelBucket bucket : buckets) {
      bucket.vocabulary = 1;
      for (int id = 0; id < 270; id++) {
        bucket.putRow(new RowKey(id, id), 1000);
      }
    }
    // The first bucket's run trains the symbols, and the second one's does not fit.
    disk.setCapacityBytes(320_000);
    buckets.getFirst().index.requestFlush();
    harness.getEnvironment().runOneSecond();
    assertThat(harness.getIndex().isFlushFailing()).isTrue();
    assertThat(disk.getUsedBytes()).isZero();

    disk.setCapacityBytes(Long.MAX_VALUE);
    harness.flush();
    assertThat(listSymbolFiles()).hasSize(1);
    disk.losePower(random);
    restartIndex(/* mayBeLost= */ false);
    checkAllRows(harness, buckets);

    buckets.forEach(bucket -> bucket.dropAndCreate(harness.getIndex()));
    harness.flush();
    assertThat(disk.getUsedBytes()).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsBucketsWhoseSymbolsAreDamaged(boolean isMissing) throws IOException {
    rewriteRows(1);
    harness.close();
    if (isMissing) {
      disk.deleteFile(listSymbolFiles().getFirst());
    } else {
      disk.flipBit(listSymbolFiles().getFirst(), 12_345);
    }
    restartIndex(/* mayBeLost= */ true);
    buckets.forEach(bucket -> assertThat(bucket.index.getDurableState()).isNull());
    checkAllRows(harness, buckets);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void copiesCompressedRowsToPeer(boolean stagesRanges, boolean peerCompresses) throws IOException {
    rewriteRows(1);
    ModelBucket source = buckets.getFirst();
    fillBuckets(harness, List.of(source), 3 * ROW_COUNT);
    source.putRow(new RowKey(1, 1), 500);
    source.putRow(new RowKey(2, 2), 0);
    source.deleteRow(new RowKey(3, 3));
    var peerDisk = new MemoryDisk();
    var options = new IndexOptions(MEMORY_BYTES, new EngineOptions(Long.MAX_VALUE, peerCompresses));
    var peer = new IndexHarness(peerDisk, Path.of("/index"), options, random);
    ModelBucket target = openBuckets(peer, 1).getFirst();

    for (KeyRange range :
        List.of(new KeyRange(Long.MIN_VALUE, 0), new KeyRange(1, Long.MAX_VALUE))) {
      RowBatch rows = readPeerSnapshot(source, range);
      assertThat(rows.getSymbols()).isNotNull();
      if (stagesRanges) {
        try (StagingArea.RangeWriter writer = target.index.getStagingArea().openWriter(0, 0)) {
          writer.appendRows(rows.iterateRows(), rows.getSymbols());
          writer.commit(range, new byte[0]);
        }
      } else {
        target.index.putAll(rows);
      }
    }
    if (stagesRanges) {
      assertThat(listSymbolFiles(peerDisk)).hasSize(peerCompresses ? 1 : 0);
      target.index.installSnapshot(() -> {});
    }
    target.rows.putAll(source.rows);
    peer.flush();
    peerDisk.losePower(random);
    peer.open();
    target.recover(peer.getIndex(), /* mayBeLost= */ false);
    assertThat(target.rows).isEqualTo(source.rows);
    checkAllRows(peer, List.of(target));
  }

  @Test
  void survivesPowerLossAtEveryOperationOfFlushesThatChangeTheSymbols() throws IOException {
    boolean isComplete = false;
    for (int operationCount = 0; !isComplete; operationCount++) {
      int[] remainingCount = {operationCount};
      disk.setFaultInjector(
          (operation, _) -> {
            if (operation != MemoryDisk.Operation.READ && remainingCount[0]-- <= 0) {
              throw new PowerLoss();
            }
          });
      try {
        for (ModelBucket bucket : buckets) {
          bucket.vocabulary = operationCount + 1;
          for (int i = 0; i < 300; i++) {
            bucket.putRow(new RowKey(i % 20, i + operationCount), 1000);
          }
        }
        harness.flush();
        isComplete = true;
      } catch (PowerLoss e) {
        assertThat(operationCount).isLessThan(200);
      }
      disk.setFaultInjector((_, _) -> {});
      disk.losePower(random);
      restartIndex(/* mayBeLost= */ false);
      checkAllRows(harness, buckets);
      buckets.forEach(bucket -> assertThat(bucket.corruption).isNull());
    }
    assertThat(listSymbolFiles()).isNotEmpty();
  }

  /**
   * Restarts, overwrites all rows several times, and returns the bytes written by the last pass.
   */
  private long rewriteRows(int vocabulary) throws IOException {
    harness.close();
    restartIndex(/* mayBeLost= */ false);
    buckets.forEach(bucket -> bucket.vocabulary = vocabulary);
    long flushedBytes = 0;
    for (int pass = 0; pass < 4; pass++) {
      flushedBytes = harness.getIndex().getStatistics().flushedBytes();
      fillBuckets(harness, buckets, ROW_COUNT);
      checkAllRows(harness, buckets);
    }
    return harness.getIndex().getStatistics().flushedBytes() - flushedBytes;
  }

  private void restartIndex(boolean mayBeLost) throws IOException {
    harness.open();
    buckets.forEach(bucket -> bucket.recover(harness.getIndex(), mayBeLost));
  }

  private RowBatch readPeerSnapshot(ModelBucket source, KeyRange range) {
    List<RowBatch> batches = new ArrayList<>();
    try (IndexCursor cursor = source.index.openPeerSnapshot(range)) {
      cursor.readBatch(
          Integer.MAX_VALUE,
          new IndexCursor.Callback() {
            @Override
            public void onBatch(RowBatch rows, boolean isLast) {
              batches.add(rows);
            }

            @Override
            public void onFailure(Throwable cause) {
              throw new AssertionError(cause);
            }
          });
      harness.getEnvironment().runOneSecond();
    }
    return batches.getFirst();
  }

  private List<Path> listSymbolFiles() throws IOException {
    return listSymbolFiles(disk);
  }

  private static List<Path> listSymbolFiles(MemoryDisk disk) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path file : disk.listAllFiles()) {
      if (disk.readFile(file).length == SYMBOL_FILE_LENGTH) {
        files.add(file);
      }
    }
    return files;
  }

  private static final class PowerLoss extends Error {
    private static final long serialVersionUID = 1L;
  }
}
