package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.InventoryValues;
import io.lodestar.storage.index.engine.SymbolTable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compares codecs on values like those of the benchmark's {@code inventory} table, or on the lines
 * of the file in the first argument. Tables and dictionaries are trained on other values than the
 * measured ones. See journal/index-compression.md.
 */
final class CompressionBenchmark {
  private static final int TRAINING_VALUE_COUNT = 5000;
  private static final int SAMPLE_LENGTH = 128 << 10;

  private interface Transform {
    /** Appends the result for the first {@code length} bytes of {@code input}. */
    void apply(byte[] input, int length, ByteWriter output);
  }

  /** A library's call, which returns the length of its output. */
  private interface LibraryCall {
    int run(byte[] input, int length, byte[] output, int offset, int capacity);
  }

  private CompressionBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    List<byte[]> values =
        arguments.length == 0 ? InventoryValues.generateValues(60_000) : readValues(arguments[0]);
    List<byte[]> training = values.subList(0, TRAINING_VALUE_COUNT);
    List<byte[]> rows = values.subList(TRAINING_VALUE_COUNT, values.size());
    byte[] sample = joinValues(training, SAMPLE_LENGTH).getFirst();
    SymbolTable table = SymbolTrainer.trainTable(sample, sample.length);
    System.out.printf(
        "Training takes %.1f ms%n",
        measureNanos(() -> SymbolTrainer.trainTable(sample, sample.length)) / 1e6);
    measureCodec(
        "symbol table",
        rows,
        1,
        (input, length, output) -> table.encodeValue(input, 0, length, output),
        (input, _, output) -> table.decodeValue(input, 0, output));
    byte[] dictionary = new byte[32 << 10];
    checkState(!Zstd.isError(Zstd.trainFromBuffer(training.toArray(byte[][]::new), dictionary)));
    LZ4Factory lz4 = LZ4Factory.fastestInstance();
    for (int blockLength : new int[] {1, 4 << 10, 64 << 10}) {
      measureCodec(
          "LZ4",
          rows,
          blockLength,
          adaptCall((a, n, b, at, max) -> lz4.fastCompressor().compress(a, 0, n, b, at, max)),
          adaptCall((a, n, b, at, max) -> lz4.safeDecompressor().decompress(a, 0, n, b, at, max)));
      measureZstd("zstd 1", rows, blockLength, new byte[0]);
      measureZstd("zstd 1, dictionary", rows, blockLength, dictionary);
    }
  }

  private static void measureZstd(
      String name, List<byte[]> rows, int blockLength, byte[] dictionary) {
    try (var encoder = new ZstdCompressCtx().setLevel(1).setMagicless(true).setDictID(false);
        var decoder = new ZstdDecompressCtx().setMagicless(true)) {
      encoder.loadDict(dictionary);
      decoder.loadDict(dictionary);
      measureCodec(
          name,
          rows,
          blockLength,
          adaptCall((a, n, b, at, max) -> encoder.compressByteArray(b, at, max, a, 0, n)),
          adaptCall((a, n, b, at, max) -> decoder.decompressByteArray(b, at, max, a, 0, n)));
    }
  }

  private static Transform adaptCall(LibraryCall call) {
    return (input, length, output) -> {
      int capacity = 256 << 10;
      int offset = output.reserve(capacity);
      output.truncate(offset + call.run(input, length, output.getArray(), offset, capacity));
    };
  }

  private static void measureCodec(
      String name, List<byte[]> rows, int blockLength, Transform encoder, Transform decoder) {
    List<byte[]> blocks = joinValues(rows, blockLength);
    var output = new ByteWriter();
    List<byte[]> encodedBlocks = new ArrayList<>();
    for (byte[] block : blocks) {
      output.clear();
      encoder.apply(block, block.length, output);
      encodedBlocks.add(output.toByteArray());
      output.clear();
      decoder.apply(encodedBlocks.getLast(), encodedBlocks.getLast().length, output);
      checkState(Arrays.equals(block, output.toByteArray()), "%s changed a block", name);
    }
    double decodeNanos = measureTransform(decoder, encodedBlocks);
    System.out.printf(
        "%-20s blocks of %6d B: %.0f of %.0f B per row; encoding %.0f ns per row; decoding %.0f ns"
            + " per row, %.0f per block%n",
        name,
        blockLength,
        (double) sumLengths(encodedBlocks) / rows.size(),
        (double) sumLengths(blocks) / rows.size(),
        measureTransform(encoder, blocks) / rows.size(),
        decodeNanos / rows.size(),
        decodeNanos / blocks.size());
  }

  private static double measureTransform(Transform transform, List<byte[]> blocks) {
    // As in the row cache, other bytes follow each value.
    List<byte[]> inputs =
        blocks.stream().map(each -> Arrays.copyOf(each, each.length + 8)).toList();
    var output = new ByteWriter();
    return measureNanos(
        () -> {
          for (byte[] input : inputs) {
            output.clear();
            transform.apply(input, input.length - 8, output);
          }
        });
  }

  /** Returns the least CPU time of several runs. */
  private static double measureNanos(Runnable task) {
    long minNanos = Long.MAX_VALUE;
    for (int i = 0; i < 8; i++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      task.run();
      long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      minNanos = Math.min(minNanos, endNanos - startNanos);
    }
    return (double) minNanos;
  }

  private static long sumLengths(List<byte[]> blocks) {
    return blocks.stream().mapToLong(block -> block.length).sum();
  }

  private static List<byte[]> joinValues(List<byte[]> values, int minLength) {
    List<byte[]> blocks = new ArrayList<>();
    var block = new ByteWriter();
    for (int i = 0; i < values.size(); i++) {
      block.writeBytes(values.get(i));
      if (block.getLength() >= minLength || i == values.size() - 1) {
        blocks.add(block.toByteArray());
        block.clear();
      }
    }
    return blocks;
  }

  private static List<byte[]> readValues(String file) throws IOException {
    List<byte[]> values = new ArrayList<>();
    Files.readAllLines(Path.of(file)).forEach(line -> values.add(line.getBytes(UTF_8)));
    Collections.shuffle(values, new Random(1));
    return values;
  }
}
