package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.DecodedBlock;
import io.lodestar.core.testing.ForkedJvm;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Files with the most columns and the longest names, in a small heap. */
class WideTableTest {
  private static final String HEAP = "-Xmx128m";
  private static final int OVERSIZED_GROUP_COUNT = 320;
  private static final int VALUE_COLUMN_COUNT = Limits.MAX_COLUMN_COUNT - 1;
  private static final FileOpener OPENER =
      (location, length) -> new LocalFileSource(Path.of(location));
  private static final Schema SCHEMA =
      Schema.parse(
          IntStream.range(0, VALUE_COLUMN_COUNT)
              .mapToObj(column -> "c%0127d BYTES".formatted(column))
              .collect(Collectors.joining(",", "id BIGINT,", "")),
          "id");

  @TempDir static Path directory;
  private static Path oversizedFile;

  /** Which columns of a row have a value. */
  enum Shape {
    /** Each column is the largest of one page. */
    LARGE_VALUES(200, 1, 1_000_000),
    /** Full pages in which every column has a few values. */
    SPARSE_ROWS(5000, 1, 1),
    /** Values that fill the dictionary of every column. */
    DISTINCT_VALUES(1100, VALUE_COLUMN_COUNT, 26);

    final int changeCount;
    final int valueCount;
    final int valueLength;

    Shape(int changeCount, int valueCount, int valueLength) {
      this.changeCount = changeCount;
      this.valueCount = valueCount;
      this.valueLength = valueLength;
    }

    ChangeBatch createBatch(int offset) {
      var random = new SplittableRandom(offset);
      RowBuilder row = createRow(offset, random);
      byte[] before = this == DISTINCT_VALUES ? createRow(offset, random).toValue() : null;
      ByteWriter change = new ByteWriter();
      ChangeWriter.writeChange(
          change,
          SCHEMA,
          before == null ? ChangeReader.NO_OFFSET : 0,
          row.toKey(),
          before,
          row.toValue());
      return new ChangeBatch(0, offset, offset, 1, change.getArray(), 0, change.getLength());
    }

    private RowBuilder createRow(int offset, SplittableRandom random) {
      var row = new RowBuilder(SCHEMA);
      row.setLong(0, offset);
      for (int index = 0; index < valueCount; index++) {
        byte[] value = new byte[valueLength];
        random.nextBytes(value);
        row.set(1 + (offset + index) % VALUE_COLUMN_COUNT, value);
      }
      return row;
    }
  }

  /** Writes, copies and reads a file. Its arguments are the shape and a directory. */
  static final class RoundTrip {
    public static void main(String[] arguments) throws IOException {
      Shape shape = Shape.valueOf(arguments[0]);
      Path original = Path.of(arguments[1], "original");
      try (OutputStream output = Files.newOutputStream(original)) {
        writeChanges(shape, output);
      }
      Path copy = Path.of(arguments[1], "copy");
      try (OutputStream output = Files.newOutputStream(copy)) {
        copyChanges(createSlices(original, shape.changeCount), output);
      }
      checkChanges(
          shape, createSlices(copy, shape.changeCount), shape == Shape.SPARSE_ROWS ? 5 : 1);
    }

    private static void writeChanges(Shape shape, OutputStream output) throws IOException {
      var writer = new ChangelogWriter(SCHEMA, output);
      for (int offset = 0; offset < shape.changeCount; offset++) {
        writer.append(shape.createBatch(offset));
      }
      assertThat(writer.finish().rowCount()).isEqualTo(shape.changeCount);
    }

    private static void copyChanges(List<FileSlice> slices, OutputStream output)
        throws IOException {
      var writer = new ChangelogWriter(SCHEMA, output);
      new ChangelogCopier(OPENER, writer).copySlices(slices);
      assertThat(writer.finish().rowCount()).isEqualTo(slices.get(0).endOffset());
    }
  }

  /** Its argument is the file. */
  static final class OversizedFileReader {
    public static void main(String[] arguments) throws IOException {
      List<FileSlice> slices = createSlices(Path.of(arguments[0]), OVERSIZED_GROUP_COUNT);
      checkChanges(Shape.SPARSE_ROWS, slices, 1);
      FileVerifier.verifyFile(OPENER, slices.get(0));
    }
  }

  /** Earlier releases put no limit on the row groups of a file. */
  @BeforeAll
  static void writeOversizedFile() throws IOException {
    var layout = new FileLayout(SCHEMA, /* isBase= */ false);
    ByteWriter file = new ByteWriter();
    file.writeInt(FileFooter.MAGIC);
    List<RowGroup> groups = new ArrayList<>();
    IntArrayList checksums = new IntArrayList();
    try (var builder = new RowGroupBuilder(layout, 1 << 20)) {
      var splitter = new ChangeSplitter(layout, builder);
      var change = new ChangeReader();
      for (int offset = 0; offset < OVERSIZED_GROUP_COUNT; offset++) {
        ChangeBatch batch = Shape.SPARSE_ROWS.createBatch(offset);
        for (change.wrap(batch); change.next(); ) {
          splitter.addChange(batch, change);
        }
        splitter.flush();
        groups.add(builder.finishGroup(0, file, checksums));
      }
    }
    int dataLength = file.getLength();
    int count = OVERSIZED_GROUP_COUNT;
    FileFooter.write(
        layout,
        List.of(new BucketRange(0, 0, count, 0, count - 1, 0, count, dataLength)),
        groups,
        checksums,
        file);
    assertThat(file.getLength() - dataLength).isGreaterThan(101 << 20);
    oversizedFile = Files.write(directory.resolve("oversized"), file.toByteArray());
  }

  @ParameterizedTest
  @EnumSource
  void memoryIsNotTheSumOfEachColumnsPeak(Shape shape, @TempDir Path outputDirectory)
      throws Exception {
    ForkedJvm.runMain(HEAP, RoundTrip.class, shape.name(), outputDirectory.toString());
  }

  @Test
  void readsFooterThatIsLongerThanTheHeap() throws Exception {
    ForkedJvm.runMain("-Xmx96m", OversizedFileReader.class, oversizedFile.toString());
  }

  @Test
  void detectsDamageInSecondFetchOfLongFooter() {
    assertThatThrownBy(
            () -> readFooter((position, array, offset, length) -> array[offset + 9] ^= 1))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("its footer fails the checksum");
  }

  @Test
  void reportsFileThatIsDeletedWhileItsFooterIsParsed() {
    assertThatThrownBy(
            () ->
                readFooter(
                    (position, array, offset, length) -> {
                      throw new FileNotFoundException();
                    }))
        .isInstanceOf(FileNotFoundException.class);
  }

  @Test
  void opensFewFilesAheadWhileTheirFootersMayBeLong() throws IOException {
    List<Runnable> requests = new ArrayList<>();
    FileOpener opener =
        (location, length) ->
            RangeSource.withExecutor(RangeSource.wrap(new byte[0]), requests::add);
    List<FileSlice> slices =
        IntStream.range(0, 100)
            .mapToObj(bucket -> new FileSlice("file" + bucket, 100 << 20, bucket, 0, 1))
            .toList();
    try (var prefetcher =
        new GroupPrefetcher(new FooterCache(opener), FetchBudget.forStream(1), slices)) {
      assertThat(prefetcher.requestFirstFooter()).isNotDone();
      assertThat(requests).hasSizeBetween(2, 4);
    }
  }

  /** {@code fault} follows the third read that repeats an earlier one. */
  private static void readFooter(RangeSource fault) throws IOException {
    Set<Long> positions = new HashSet<>();
    List<Long> repeatedPositions = new ArrayList<>();
    try (RangeSource file = new LocalFileSource(oversizedFile)) {
      RangeSource source =
          (position, array, offset, length) -> {
            file.readFully(position, array, offset, length);
            if (!positions.add(position)) {
              repeatedPositions.add(position);
              if (repeatedPositions.size() == 3) {
                fault.readFully(position, array, offset, length);
              }
            }
          };
      FileFooter unused = FileFooter.read(source, "oversized", Files.size(oversizedFile), 1024);
    }
  }

  private static byte[] copyBytes(ChangeBatch batch) {
    return Arrays.copyOfRange(
        batch.array(), batch.arrayOffset(), batch.arrayOffset() + batch.byteCount());
  }

  private static List<FileSlice> createSlices(Path file, int changeCount) throws IOException {
    return List.of(new FileSlice(file.toString(), Files.size(file), 0, 0, changeCount));
  }

  /** Reads the changes with {@code readerCount} readers at once, and then as blocks. */
  private static void checkChanges(Shape shape, List<FileSlice> slices, int readerCount)
      throws IOException {
    long changeCount = slices.get(0).endOffset();
    List<ChangelogReader> readers = new ArrayList<>();
    while (readers.size() < readerCount) {
      readers.add(new ChangelogReader(OPENER, null, slices));
    }
    for (int offset = 0; offset < changeCount; offset++) {
      byte[] expected = copyBytes(shape.createBatch(offset));
      for (ChangelogReader reader : readers) {
        assertThat(Arrays.mismatch(copyBytes(reader.readBatch()), expected))
            .as("offset %s", offset)
            .isEqualTo(-1);
      }
    }
    while (!readers.isEmpty()) {
      readers.remove(0).close();
    }
    long endOffset = 0;
    try (var reader = new BlockReader(OPENER, null, slices)) {
      for (var block = new DecodedBlock(); reader.readBlock(block); ) {
        endOffset = block.getRanges().get(0).endOffset();
      }
    }
    assertThat(endOffset).isEqualTo(changeCount);
  }
}
