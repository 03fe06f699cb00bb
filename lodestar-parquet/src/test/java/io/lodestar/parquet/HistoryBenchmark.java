package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.row.ComparisonParser;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BlockCursor;
import io.lodestar.core.stream.DecodedBlock;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times the writer, compaction, the change reader, and as-of scans against DuckDB's window query on
 * the same files. It is no part of the test suite; run it with {@code -Dtest=HistoryBenchmark}.
 */
class HistoryBenchmark {
  private static final Schema SCHEMA = InventoryGenerator.SCHEMA;
  private static final int THREAD_COUNT = 4;
  private static final int ROUND_COUNT = 4;
  private static final int FILE_COUNT = 12;
  private static final int BUCKET_COUNT = 60;
  private static final int KEYS_PER_BUCKET = 50_000;
  private static final int CHANGES_PER_SLICE = 16_000;
  private static final long CHANGE_COUNT = (long) FILE_COUNT * BUCKET_COUNT * CHANGES_PER_SLICE;

  /** Reads the slices of some buckets, and returns a checksum. */
  private interface Task {
    long readSlices(List<FileSlice> slices) throws IOException;
  }

  private final FileOpener opener = FileOpener.newDefault();
  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final List<FileSlice> slices = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void measureWritesReadsAndScans() throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement duckDb = connection.createStatement()) {
      writeFiles();
      for (int round = 0; round < ROUND_COUNT; round++) {
        assertThat(measure("compact", () -> runInParallel(this::copyChanges)))
            .isEqualTo(CHANGE_COUNT);
        assertThat(
                measure(
                    "read changes, all columns",
                    () -> runInParallel(part -> readChanges(part, null))))
            .isEqualTo(CHANGE_COUNT);
        assertThat(
                measure(
                    "read changes, 4 columns",
                    () ->
                        runInParallel(
                            part -> readChanges(part, BitSet.valueOf(new long[] {0b100000111})))))
            .isEqualTo(CHANGE_COUNT);
      }
      duckDb.execute(
          "SET threads = " + THREAD_COUNT + "; SET temp_directory = '" + directory + "/spill'");
      compareScans(duckDb, "filtered sum", "stock >= 400", List.of("price_cents"));
      compareScans(
          duckDb,
          "all columns",
          "stock >= 0",
          SCHEMA.getColumns().stream().map(Column::name).toList());
    } finally {
      threads.shutdown();
    }
  }

  /** Each bucket of the scan has files of its own, as when its leader is on another node. */
  @Test
  void measureReadsFromASlowBlobStore() throws Exception {
    try (var server = new SlowFileServer()) {
      writeFiles();
      List<FileSlice> scannedSlices =
          slices.stream()
              .filter(slice -> slice.bucket() % 6 == 0)
              .map(slice -> server.toRemoteSlice(slice, slice.bucket()))
              .toList();
      slices.replaceAll(slice -> server.toRemoteSlice(slice, 0));
      int[] columns = {SCHEMA.getColumnIndex("price_cents")};
      BitSet selected = new BitSet();
      selected.set(columns[0]);
      var selection =
          new RowSelection(SCHEMA, selected, ComparisonParser.parse(SCHEMA, "stock >= 400"));
      for (int round = 0; round < ROUND_COUNT; round++) {
        assertThat(measure("read changes", () -> runInParallel(part -> readChanges(part, null))))
            .isEqualTo(CHANGE_COUNT);
        System.out.println(server.takeStatistics());
        long startNanos = System.nanoTime();
        assertThat(sumRows(scannedSlices, selection, columns)).isPositive();
        System.out.printf(
            "as-of scan of 10 buckets: %.2f s, %s%n",
            (System.nanoTime() - startNanos) / 1e9, server.takeStatistics());
      }
    } finally {
      threads.shutdown();
    }
  }

  private void writeFiles() throws IOException {
    List<InventoryGenerator> buckets =
        IntStream.range(0, BUCKET_COUNT)
            .mapToObj(bucket -> new InventoryGenerator(bucket, KEYS_PER_BUCKET))
            .toList();
    for (int index = 0; index < FILE_COUNT; index++) {
      List<ChangeBatch> batches =
          buckets.parallelStream()
              .flatMap(bucket -> bucket.generateBatches(CHANGES_PER_SLICE).stream())
              .toList();
      Path file = directory.resolve(index + ".parquet");
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      try (OutputStream output = Files.newOutputStream(file);
          ChangelogWriter writer = new ChangelogWriter(SCHEMA, output)) {
        for (ChangeBatch batch : batches) {
          writer.append(batch);
        }
        FileSummary summary = writer.finish();
        System.out.printf(
            "write: %d ns of CPU per change; %d B per change, from %d B%n",
            (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
                / summary.rowCount(),
            summary.length() / summary.rowCount(),
            batches.stream().mapToLong(ChangeBatch::byteCount).sum() / summary.rowCount());
        summary
            .ranges()
            .forEach(
                range ->
                    slices.add(
                        new FileSlice(
                            file.toString(),
                            summary.length(),
                            range.bucket(),
                            range.startOffset(),
                            range.endOffset())));
      }
    }
  }

  private long readChanges(List<FileSlice> part, BitSet columns) throws IOException {
    long count = 0;
    DecodedBlock block = new DecodedBlock();
    BlockCursor cursor = new BlockCursor(SCHEMA);
    try (BlockReader reader = new BlockReader(opener, columns, part)) {
      while (reader.readBlock(block)) {
        for (cursor.wrap(block); cursor.next(); ) {
          count++;
        }
      }
    }
    return count;
  }

  private long copyChanges(List<FileSlice> part) throws IOException {
    try (ChangelogWriter writer = new ChangelogWriter(SCHEMA, OutputStream.nullOutputStream())) {
      new ChangelogCopier(opener, writer)
          .copySlices(part.stream().sorted(Comparator.comparingInt(FileSlice::bucket)).toList());
      return writer.finish().rowCount();
    }
  }

  /** Both engines sum the integers and the string lengths of the selected columns. */
  private void compareScans(Statement duckDb, String label, String filter, List<String> names)
      throws Exception {
    int[] columns = names.stream().mapToInt(SCHEMA::getColumnIndex).toArray();
    BitSet selected = new BitSet();
    Arrays.stream(columns).forEach(selected::set);
    RowSelection selection =
        new RowSelection(SCHEMA, selected, ComparisonParser.parse(SCHEMA, filter));
    String terms =
        names.stream()
            .map(
                name ->
                    switch (SCHEMA.getType(SCHEMA.getColumnIndex(name)).kind()) {
                      case STRING -> "strlen(" + name + ")";
                      case TIMESTAMP -> "(epoch_us(" + name + ") & 65535)";
                      default -> "(" + name + " & 65535)";
                    })
            .collect(Collectors.joining(" + "));
    String query =
        "SELECT sum("
            + terms
            + ") FROM (SELECT * FROM read_parquet('"
            + directory
            + "/*.parquet')"
            + " QUALIFY row_number() OVER (PARTITION BY store_id, sku ORDER BY _offset DESC) = 1) WHERE _op != 'delete' AND "
            + filter;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long actual =
          measure(
              "as-of scan, " + label,
              () -> runInParallel(part -> sumRows(part, selection, columns)));
      assertThat(actual)
          .isEqualTo(
              measure(
                  "DuckDB, " + label,
                  () -> {
                    ResultSet result = duckDb.executeQuery(query);
                    return result.next() ? result.getLong(1) : 0;
                  }));
    }
  }

  private long sumRows(List<FileSlice> part, RowSelection selection, int[] columns)
      throws IOException {
    List<BucketHistory> histories =
        part.stream().collect(Collectors.groupingBy(FileSlice::bucket)).entrySet().stream()
            .map(
                entry ->
                    new BucketHistory(
                        entry.getKey(),
                        List.of(),
                        0,
                        entry.getValue(),
                        CHANGE_COUNT / BUCKET_COUNT))
            .toList();
    long sum = 0;
    RowReader row = new RowReader(SCHEMA);
    try (AsOfReader rows =
        new AsOfReader(
            opener,
            selection,
            histories.stream().map(BucketHistory::getAllRows).toList(),
            ScanSource.ofHistories(histories),
            ScanMemory.MAX)) {
      while (rows.next()) {
        rows.readRow(row);
        for (int column : columns) {
          int width = SCHEMA.getWidth(column);
          sum +=
              width == DataType.VARIABLE_WIDTH
                  ? row.getContentLength(column)
                  : (width == Long.BYTES ? row.getLong(column) : row.getInt(column)) & 65535;
        }
      }
    }
    return sum;
  }

  private long runInParallel(Task task) throws Exception {
    List<Future<Long>> results = new ArrayList<>();
    for (List<FileSlice> part :
        slices.stream()
            .collect(Collectors.groupingBy(slice -> slice.bucket() * THREAD_COUNT / BUCKET_COUNT))
            .values()) {
      results.add(threads.submit(() -> task.readSlices(part)));
    }
    long sum = 0;
    for (Future<Long> result : results) {
      sum += result.get();
    }
    return sum;
  }

  private static long measure(String label, Callable<Long> action) throws Exception {
    long startNanos = System.nanoTime();
    long result = action.call();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%s: %.2f s, %.1f million changes/s%n", label, seconds, CHANGE_COUNT / seconds / 1e6);
    return result;
  }
}
