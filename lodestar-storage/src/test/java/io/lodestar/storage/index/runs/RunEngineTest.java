package io.lodestar.storage.index.runs;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.DeduplicatedBytes;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.CacheCoverage;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.IndexMemory;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.RowLookup;
import io.lodestar.storage.wal.SteppedEnvironment;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the reads and the memory of the run format, and reads the earlier formats. */
final class RunEngineTest {
  private static final Path DIRECTORY = Path.of("/runs");
  private static final long GROUP_ID = 1;
  private static final int ROW_COUNT = 100_000;
  private static final int KEY_LENGTH = Integer.BYTES;
  private static final byte[] STATE = {1, 2, 3};

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryDisk disk = new MemoryDisk();
  private SteppedEnvironment environment;
  private MemoryBudget budget;
  private RunEngine engine;
  private IndexEngine.Partition partition;
  private long generation;

  @ParameterizedTest
  @CsvSource({
    "1, 4500, 0.08",
    "3, 4900, 0.08",
    "50, 6500, 0.3",
    "1000, 4700, 0.12",
    "100000, 4500, 0.08"
  })
  void missReadsAboutOneBlock(int rowsPerBucketKey, int maxReadLength, double maxIndexBytesPerKey)
      throws IOException {
    List<byte[]> rows = generateRows(ROW_COUNT, rowsPerBucketKey, 0);
    // The budget of a heap with 0.75 bytes per key, or twice that for the worst clustering.
    openEngine((maxIndexBytesPerKey > 0.14 ? 3 : 1) * ROW_COUNT * 9 / 16);
    commitRows(rows);
    environment.runOneSecond();

    long startBytes = disk.getReadBytes();
    checkLookups(rows);
    assertThat(engine.getStatistics().blockReadCount()).isEqualTo(ROW_COUNT);
    assertThat((disk.getReadBytes() - startBytes) / ROW_COUNT)
        .isBetween(4000L, (long) maxReadLength);
    assertThat((double) budget.getUsedBytes(MemoryPool.BLOCK_INDEXES) / ROW_COUNT)
        .isLessThan(maxIndexBytesPerKey);
  }

  @Test
  void restartAnswersBeforeItLoadsBlockIndexesAndFilters() throws IOException {
    List<byte[]> rows = generateRows(ROW_COUNT, 1, 0);
    openEngine(16 << 20);
    commitRows(rows);
    engine.close();

    long startBytes = disk.getReadBytes();
    openEngine(16 << 20);
    assertThat(disk.getReadBytes() - startBytes).isLessThan(500);
    checkLookups(rows.subList(0, 1000));
    assertThat(engine.getStatistics().blockReadCount()).isEqualTo(2000);

    environment.runOneSecond();
    checkLookups(rows.subList(0, 1000));
    assertThat(engine.getStatistics().blockReadCount()).isEqualTo(3000);
  }

  @Test
  void keysInSortKeyOrderAreAbsentWithoutFilters() throws IOException {
    List<byte[]> rows = generateRows(20_000, 1, 0);
    openEngine(0);
    for (int start = 0; start < rows.size(); start += 1000) {
      List<byte[]> nextRows = rows.subList(start, start + 1000);
      assertThat(nextRows).noneMatch(row -> partition.mayContain(RowLayout.getSortKey(row, 0)));
      commitRows(nextRows);
      environment.runOneSecond();
    }
    checkScan(rows);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsAndConvertsRunsOfEarlierFormat(int version) throws IOException {
    List<byte[]> rows = generateRows(20_000, 7, 0);
    List<byte[]> newerRows = generateRows(2000, 7, 1);
    var writer = new LegacyIndexWriter(version);
    writer.addRun(newerRows, 4096, STATE);
    writer.addRun(List.of(), 4096, new byte[0]);
    writer.addRun(rows, version == 3 ? 8192 : 4096, new byte[0]);
    writer.writeFiles(disk, DIRECTORY, GROUP_ID);
    List<byte[]> currentRows = new ArrayList<>(rows);
    currentRows.replaceAll(row -> getId(row) < 2000 ? encodeRow(getId(row), 7, 1) : row);

    // No merge fits, so a manifest of the current format names the old runs.
    disk.setCapacityBytes(disk.getUsedBytes() + 100_000);
    openEngine(1 << 20);
    checkLookups(currentRows.subList(0, 2000));
    commitRows(List.of());
    engine.close();
    openEngine(1 << 20);
    environment.runOneSecond();
    checkLookups(currentRows);
    checkScan(currentRows);
    assertThat(listRuns()).anyMatch(run -> run.getDescriptor().isLegacy());

    disk.setCapacityBytes(Long.MAX_VALUE);
    engine.resumeMerges();
    environment.runOneSecond();
    assertThat(listRuns()).singleElement().matches(run -> !run.getDescriptor().isLegacy());
    disk.losePower(random);
    openEngine(1 << 20);
    checkLookups(currentRows);
    checkScan(currentRows);
  }

  @Test
  void pendingConversionDoesNotDelayMergeOfSmallRuns() throws IOException {
    var writer = new LegacyIndexWriter(3);
    writer.addRun(generateRows(5000, 1, 0), 4096, STATE);
    writer.writeFiles(disk, DIRECTORY, GROUP_ID);
    openEngine(1 << 20);
    for (int version = 1; version <= 8; version++) {
      commitRows(generateRows(10, 1, version));
    }
    assertThat(
            MergePolicy.chooseRuns(
                (RunPartition) partition, listRuns(), /* isSpaceScarce= */ false, Long.MAX_VALUE))
        .isEqualTo(listRuns().subList(0, 8));
  }

  @Test
  void readsRowsOfEveryLengthAcrossBlocksAndPages() throws IOException {
    List<byte[]> rows = new ArrayList<>();
    for (int id = 0; id < 6000; id++) {
      rows.add(encodeRow(id, 1 + id % 3, id, id % 100 == 0 ? random.nextInt(300_000) : id));
    }
    rows.sort(Comparator.comparingLong(row -> RowLayout.getSortKey(row, 0)));
    openEngine(1 << 20);
    commitRows(rows);
    assertThat(listRuns().getFirst().getBlockIndex().getPageCount()).isGreaterThan(5);
    checkLookups(rows);
    checkScan(rows);
    for (int i = 0; i < 200; i++) {
      int start = random.nextInt(rows.size() - 200);
      List<byte[]> part = rows.subList(start, start + 1 + random.nextInt(200));
      checkScan(
          part, RowLayout.getSortKey(part.getFirst(), 0), RowLayout.getSortKey(part.getLast(), 0));
    }
  }

  private void openEngine(long budgetBytes) throws IOException {
    environment = new SteppedEnvironment(random);
    budget = new MemoryBudget(budgetBytes);
    engine =
        new RunEngine(
            environment,
            new DiskScheduler(environment, disk),
            DIRECTORY,
            new IndexMemory(budget, 1, Long.MAX_VALUE),
            EngineOptions.BUFFERED);
    List<IndexEngine.StoredBucket> buckets =
        engine.recoverBuckets((_, cause) -> environment.halt("corruption", cause));
    buckets.forEach(bucket -> assertThat(bucket.state().toByteArray()).isEqualTo(STATE));
    partition =
        buckets.isEmpty() ? engine.createPartition(GROUP_ID) : buckets.getFirst().partition();
  }

  private List<Run> listRuns() {
    return ((RunPartition) partition).getRuns();
  }

  private void commitRows(List<byte[]> rows) throws IOException {
    var batch = new ByteWriter();
    rows.forEach(batch::writeBytes);
    var update =
        new IndexEngine.Update(
            partition,
            () -> new RowBatch(batch.getArray(), 0, batch.getLength()).iterateRows(),
            rows.size(),
            batch.getLength(),
            new DeduplicatedBytes(STATE),
            ++generation,
            CacheCoverage.PARTIAL,
            /* stagedRanges= */ null);
    assertThat(engine.beginCommit(List.of(update), List.of()).runStep(Long.MAX_VALUE)).isTrue();
  }

  private void checkLookups(List<byte[]> rows) {
    for (byte[] row : rows) {
      byte[] key =
          Arrays.copyOfRange(row, RowLayout.HEADER_LENGTH, RowLayout.HEADER_LENGTH + KEY_LENGTH);
      var lookup = new RowLookup(partition, RowLayout.getSortKey(row, 0), key);
      engine.readRow(lookup);
      assertThat(Arrays.equals(lookup.getRow(), row)).as("row of id=%s", getId(row)).isTrue();
    }
  }

  private void checkScan(List<byte[]> rows) throws IOException {
    checkScan(rows, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  private void checkScan(List<byte[]> rows, long minSortKey, long maxSortKey) throws IOException {
    try (RowIterator actual = partition.openIterator(minSortKey, maxSortKey)) {
      for (byte[] row : rows) {
        assertThat(actual.advance()).isTrue();
        int end = actual.getOffset() + actual.getLength();
        assertThat(Arrays.equals(actual.getArray(), actual.getOffset(), end, row, 0, row.length))
            .isTrue();
      }
      assertThat(actual.advance()).isFalse();
    }
  }

  private static List<byte[]> generateRows(int count, int rowsPerBucketKey, long version) {
    return IntStream.range(0, count)
        .mapToObj(id -> encodeRow(id, rowsPerBucketKey, version))
        .sorted(Comparator.comparingLong(row -> RowLayout.getSortKey(row, 0)))
        .toList();
  }

  private static byte[] encodeRow(int id, int rowsPerBucketKey, long version) {
    return encodeRow(id, rowsPerBucketKey, version, 150 + id % 90);
  }

  private static byte[] encodeRow(int id, int rowsPerBucketKey, long version, int valueLength) {
    byte[] row = new byte[RowLayout.HEADER_LENGTH + KEY_LENGTH + valueLength];
    new SplittableRandom(id + (version << 32)).nextBytes(row);
    Bytes.putInt(row, RowLayout.HEADER_LENGTH, id);
    long bucketKeyHash = HashCommon.murmurHash3(1L + id / rowsPerBucketKey);
    long sortKey =
        RowLayout.computeSortKey(row, RowLayout.HEADER_LENGTH, KEY_LENGTH, bucketKeyHash);
    RowLayout.writeHeader(row, 0, sortKey, version, KEY_LENGTH, valueLength);
    return row;
  }

  private static int getId(byte[] row) {
    return Bytes.getInt(row, RowLayout.HEADER_LENGTH);
  }
}
