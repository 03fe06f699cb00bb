package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.DecodedBlock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/**
 * An experiment: what a Bloom filter per row group would cost and save, against reading the keys.
 */
class KeyFilterBenchmark {
  private static final Schema SCHEMA = InventoryGenerator.SCHEMA;
  private static final int CHANGE_COUNT = 1_500_000;
  private static final int BITS_PER_CHANGE = 10;
  private static final int[] SALTS = {
    0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31
  };

  private byte[] file;
  private long readBytes;
  private final FileOpener opener =
      (location, fileLength) ->
          (position, array, offset, length) -> {
            readBytes += length;
            System.arraycopy(file, (int) position, array, offset, length);
          };

  @Test
  void measureCostsAndGains() throws Exception {
    List<ChangeBatch> batches = new InventoryGenerator(0, 1_000_000).generateBatches(CHANGE_COUNT);
    for (int round = 0; round < 5; round++) {
      measure("encode", () -> writeFile(batches));
      var slices = List.of(new FileSlice("file", file.length, 0, 0, CHANGE_COUNT));
      FileFooter footer = FileFooter.read(RangeSource.wrap(file), "file", file.length, 1 << 20);
      int groupRowCount = footer.groups().get(0).rowCount();
      measure("parse only", () -> buildFilters(batches, groupRowCount, false));
      measure("parse and build filters", () -> buildFilters(batches, groupRowCount, true));
      measure(
          "compact",
          () -> {
            try (var writer = new ChangelogWriter(SCHEMA, OutputStream.nullOutputStream())) {
              new ChangelogCopier(opener, writer).copySlices(slices);
              return writer.finish().rowCount();
            }
          });
      measure("read keys", () -> readKeys(slices));
      measure("read 3 columns", () -> readBlocks(slices, BitSet.valueOf(new long[] {0b1011})));
      measure("read all columns", () -> readBlocks(slices, null));
      System.out.println(footer.groups().size() + " row groups of " + groupRowCount + " changes");
    }
  }

  private long writeFile(List<ChangeBatch> batches) throws IOException {
    var output = new ByteArrayOutputStream(200 << 20);
    try (var writer = new ChangelogWriter(SCHEMA, output)) {
      for (ChangeBatch batch : batches) {
        writer.append(batch);
      }
      writer.finish();
    }
    file = file == null ? output.toByteArray() : file;
    return file.length;
  }

  /** Builds Parquet's split-block filters. */
  private static long buildFilters(List<ChangeBatch> batches, int groupRowCount, boolean inserts) {
    int blockCount = groupRowCount * BITS_PER_CHANGE / 256;
    int[] words = new int[8 * blockCount];
    var change = new ChangeReader();
    long sum = 0;
    for (ChangeBatch batch : batches) {
      for (change.wrap(batch); change.next(); ) {
        sum += change.getKeyLength();
        if (inserts) {
          if (change.getOffset() % groupRowCount == 0) {
            sum += words[0];
            Arrays.fill(words, 0);
          }
          long hash =
              Schema.hashKey(change.getArray(), change.getKeyOffset(), change.getKeyLength());
          int block = (int) (((hash >>> 32) * blockCount) >>> 32);
          for (int word = 0; word < 8; word++) {
            words[8 * block + word] |= 1 << (((int) hash * SALTS[word]) >>> 27);
          }
        }
      }
    }
    return sum;
  }

  private long readKeys(List<FileSlice> slices) throws IOException {
    BitSet fields = new BitSet();
    long sum = 0;
    try (var scanner =
        new PageScanner(
            new FooterCache(opener),
            slices,
            layout -> {
              fields.set(layout.getColumnField(0));
              fields.set(layout.getColumnField(1));
              return (BitSet) fields.clone();
            })) {
      while (scanner.next()) {
        for (int field : fields.stream().toArray()) {
          sum += scanner.readField(field).getMaxCellLength();
        }
      }
    }
    return sum;
  }

  private long readBlocks(List<FileSlice> slices, BitSet columns) throws IOException {
    var block = new DecodedBlock();
    long count = 0;
    try (var reader = new BlockReader(opener, columns, slices)) {
      while (reader.readBlock(block)) {
        count++;
      }
    }
    return count;
  }

  private void measure(String label, Callable<Long> action) throws Exception {
    readBytes = 0;
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    assertThat(action.call()).isNotZero();
    System.out.printf(
        "%s: %.1f ns of CPU and %.1f B read per change%n",
        label,
        (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
            / CHANGE_COUNT,
        (double) readBytes / CHANGE_COUNT);
  }
}
