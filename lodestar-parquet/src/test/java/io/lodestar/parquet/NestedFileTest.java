package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.RandomRows;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.stream.BlockCursor;
import io.lodestar.core.stream.DecodedBlock;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedFileTest {
  private static final FileOpener OPENER =
      (location, length) -> new LocalFileSource(Path.of(location));

  @TempDir Path directory;

  private final List<ChangeBatch> batches = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void randomTypesSurviveWritingAndCopying(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    Schema schema = Schema.parse("id INT", "id");
    for (int column = 0; column < 4; column++) {
      schema =
          schema.withColumn(
              new Column("c" + column, RandomRows.drawNestedType(random, column), true));
    }
    List<FileSlice> slices = new ArrayList<>();
    for (int changeCount : new int[] {1, 5000, 70, 2000}) {
      slices.add(writeFile(schema, changeCount, column -> RandomRows.drawValue(column, random)));
    }
    checkSlices(schema, slices);
    FileSlice copy = copySlices(schema, slices);
    checkSlices(schema, List.of(copy));
    checkSlices(schema, List.of(copy.withOffsets(5500, 6000)));
  }

  @Test
  void limitsOfDepthAndScalarsFit() throws IOException {
    DataType deepest = DataType.STRING;
    while (deepest.countDescendants() < Limits.MAX_NESTING_DEPTH) {
      deepest = DataType.ofArray(deepest);
    }
    Schema schema =
        Schema.parse("id INT, flags ARRAY<BOOLEAN>, names ARRAY<STRING>, deep " + deepest, "id");
    Object deepValue =
        Stream.<Object>iterate("x", List::of)
            .skip(Limits.MAX_NESTING_DEPTH)
            .findFirst()
            .orElseThrow();
    Map<String, Object> values =
        Map.of(
            "flags", Collections.nCopies(Limits.MAX_NESTED_SCALAR_COUNT, null),
            "names", Collections.nCopies(Limits.MAX_NESTED_SCALAR_COUNT, "a"),
            "deep", deepValue);
    checkSlices(schema, List.of(writeFile(schema, 3, column -> values.get(column.name()))));
  }

  /** The dictionaries of the files differ, so the copy encodes the pages of the strings again. */
  @Test
  void duckDbReadsTheSameValues() throws IOException, SQLException {
    Schema schema =
        Schema.parse(
            "id INT, items ARRAY<ROW<sku STRING, sizes ARRAY<BIGINT>, fresh BOOLEAN>>,"
                + " groups MAP<INT, MAP<STRING, ARRAY<INT>>>, address ROW<place ROW<city STRING, zip INT>>",
            "id");
    var random = new SplittableRandom(7);
    List<FileSlice> slices = new ArrayList<>();
    for (int changeCount : new int[] {4500, 1500}) {
      slices.add(writeFile(schema, changeCount, column -> RandomRows.drawValue(column, random)));
    }
    FileSlice copy = copySlices(schema, slices);
    var row = new RowReader(schema);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT items::JSON, groups::JSON, address::JSON FROM read_parquet('%s')"
                  .formatted(copy.location()));
      for (ChangeBatch batch : batches) {
        ChangeReader change = new ChangeReader().wrap(batch);
        assertThat(change.next() && rows.next()).isTrue();
        change.readRow(row);
        for (int column = 1; column <= 3; column++) {
          assertThat(String.valueOf(rows.getString(column)))
              .isEqualTo(JsonValues.format(row.getObject(column)));
        }
      }
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void fieldIdsAreDistinctAndSurviveSchemaChanges() {
    Schema schema = Schema.parse("a ARRAY<INT>, id INT, b MAP<INT, ROW<x INT, y INT>>", "id");
    assertThat(listIds(FileLayout.getBaseFields(schema)))
        .containsExactly(1, 2, 3, 100, 3000, 102, 104, 3002, 3004, 3006, 3008);
    Schema altered =
        schema.withChanges(SchemaChange.parseList("_drop a, _rename b=c, a ARRAY<INT>"));
    assertThat(listIds(FileLayout.getBaseFields(altered)))
        .containsExactly(1, 2, 3, 102, 104, 3002, 3004, 3006, 3008, 110, 3010);
    assertThat(listIds(FileLayout.getChangelogFields(altered)))
        .doesNotHaveDuplicates()
        .endsWith(FileLayout.getMaxFieldId(altered));
  }

  private static List<Integer> listIds(List<FileField> fields) {
    return fields.stream()
        .flatMap(field -> Stream.concat(Stream.of(field.id()), listIds(field.children()).stream()))
        .toList();
  }

  /** Every second change is an update. */
  private FileSlice writeFile(Schema schema, int changeCount, Function<Column, Object> values)
      throws IOException {
    Path file = Files.createTempFile(directory, "changes", ".parquet");
    int startOffset = batches.size();
    try (OutputStream output = Files.newOutputStream(file)) {
      var writer = new ChangelogWriter(schema, output);
      byte[] before = null;
      for (int offset = startOffset; offset < startOffset + changeCount; offset++) {
        var row = new RowBuilder(schema).set(0, offset);
        IntStream.range(1, schema.getColumnCount())
            .forEach(column -> row.set(column, values.apply(schema.getColumn(column))));
        var change = new ByteWriter();
        ChangeWriter.writeChange(
            change,
            schema,
            before == null ? ChangeReader.NO_OFFSET : offset - 1,
            row.toKey(),
            before,
            row.toValue());
        before = before == null ? row.toValue() : null;
        batches.add(
            new ChangeBatch(0, offset, offset, 1, change.getArray(), 0, change.getLength()));
        writer.append(batches.get(offset));
      }
      return new FileSlice(
          file.toString(), writer.finish().length(), 0, startOffset, batches.size());
    }
  }

  private FileSlice copySlices(Schema schema, List<FileSlice> slices) throws IOException {
    Path file = directory.resolve("copy.parquet");
    try (OutputStream output = Files.newOutputStream(file)) {
      var writer = new ChangelogWriter(schema, output);
      new ChangelogCopier(OPENER, writer).copySlices(slices);
      return new FileSlice(file.toString(), writer.finish().length(), 0, 0, batches.size());
    }
  }

  /** Reads row-wise and column-wise, and compares the bytes of both images' cells. */
  private void checkSlices(Schema schema, List<FileSlice> slices) throws IOException {
    long changeCount =
        slices.stream().mapToLong(slice -> slice.endOffset() - slice.startOffset()).sum();
    int readCount = 0;
    var after = new RowReader(schema);
    var before = new RowReader(schema);
    try (var reader = new ChangelogReader(OPENER, null, slices)) {
      for (ChangeBatch batch; (batch = reader.readBatch()) != null; ) {
        for (ChangeReader change = new ChangeReader().wrap(batch); change.next(); readCount++) {
          change.readRow(after);
          if (change.getPreviousOffset() != ChangeReader.NO_OFFSET) {
            change.readBefore(before);
          }
          checkChange(change.getOffset(), after, () -> before);
        }
      }
    }
    var block = new DecodedBlock();
    var cursor = new BlockCursor(schema);
    try (var reader = new BlockReader(OPENER, null, slices)) {
      while (reader.readBlock(block)) {
        for (cursor.wrap(block); cursor.next(); readCount++) {
          checkChange(cursor.getOffset(), cursor.getAfter(), cursor::getBefore);
        }
      }
    }
    assertThat(readCount).isEqualTo(2 * changeCount);
  }

  private void checkChange(long offset, RowReader after, Supplier<RowReader> before) {
    ChangeReader change = new ChangeReader().wrap(batches.get((int) offset));
    var expected = new RowReader(after.getSchema());
    assertThat(change.next()).isTrue();
    change.readRow(expected);
    checkCells(offset, after, expected);
    if (change.getPreviousOffset() != ChangeReader.NO_OFFSET) {
      change.readBefore(expected);
      checkCells(offset, before.get(), expected);
    }
  }

  private static void checkCells(long offset, RowReader actual, RowReader expected) {
    assertThat(
            IntStream.of(actual.getSchema().getColumnIndexes())
                .filter(column -> !actual.hasSameCell(column, expected))
                .toArray())
        .as("the columns that differ at offset %s", offset)
        .isEmpty();
  }
}
