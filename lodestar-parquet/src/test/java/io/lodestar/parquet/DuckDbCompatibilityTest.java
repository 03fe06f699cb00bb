package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.RandomTable.Change;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the files with an engine that shares no code with the writer. */
class DuckDbCompatibilityTest {
  private static final Schema SCHEMA = RandomTable.SCHEMA;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 130, 12_000})
  void readsTheSameValues(int changeCount) throws IOException, SQLException {
    RandomTable table = new RandomTable(changeCount, 2, 3000);
    checkFile(table, table.getFile(table.appendFile(changeCount, 0, 1).get(0).location()));
  }

  @Test
  void readsCopiedPages() throws IOException, SQLException {
    RandomTable table = new RandomTable(7, 2, 3000);
    List<FileSlice> slices = new ArrayList<>();
    for (int changeCount : new int[] {3000, 50, 12_000, 4000}) {
      slices.addAll(table.appendFile(changeCount, 0, 1));
    }
    slices.sort(Comparator.comparingInt(FileSlice::bucket));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ChangelogWriter writer = new ChangelogWriter(SCHEMA, output);
    new ChangelogCopier(table.getOpener(), writer).copySlices(slices);
    writer.finish();
    checkFile(table, output.toByteArray());
  }

  private void checkFile(RandomTable table, byte[] content) throws IOException, SQLException {
    Path file = Files.write(directory.resolve("changes.parquet"), content);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      ResultSet rows = statement.executeQuery("SELECT * FROM read_parquet('" + file + "')");
      for (int bucket = 0; bucket < 2; bucket++) {
        for (Change change : table.getChanges(bucket)) {
          assertThat(rows.next()).isTrue();
          assertThat(readValues(rows)).isEqualTo(getExpectedValues(change));
        }
      }
      assertThat(rows.next()).isFalse();

      // This filter is answered from the statistics of the row groups.
      ResultSet count =
          statement.executeQuery(
              "SELECT count(*) FROM read_parquet('"
                  + file
                  + "') WHERE _bucket = 1 AND _offset < 100 AND cents > -9999999.99");
      assertThat(count.next()).isTrue();
      assertThat(count.getLong(1))
          .isEqualTo(
              table.getChanges(1).stream()
                  .limit(100)
                  .filter(change -> change.getRow().get(SCHEMA.getColumnIndex("cents")) != null)
                  .count());

      ResultSet fields =
          statement.executeQuery(
              "SELECT name, field_id FROM parquet_schema('"
                  + file
                  + "') WHERE field_id IS NOT NULL");
      for (FileField field : FileLayout.getChangelogFields(SCHEMA)) {
        assertThat(fields.next()).isTrue();
        assertThat(fields.getString(1) + fields.getInt(2)).isEqualTo(field.name() + field.id());
      }
    }
  }

  private static List<Object> getExpectedValues(Change change) {
    boolean isUpdate = change.type() == ChangeType.UPDATE;
    byte[] mask = new byte[Bytes.getBitmapLength(SCHEMA.getValueColumnCount())];
    List<Object> oldValues = new ArrayList<>();
    for (int slot = 0; slot < SCHEMA.getValueColumnCount(); slot++) {
      int column = SCHEMA.getValueColumn(slot);
      boolean isChanged =
          isUpdate && !Objects.equals(change.before().get(column), change.after().get(column));
      if (isChanged) {
        Bytes.setBit(mask, 0, slot);
      }
      oldValues.add(isChanged ? change.before().get(column) : null);
    }
    List<Object> values =
        new ArrayList<>(
            Arrays.asList(
                change.bucket(),
                change.offset(),
                Timestamps.toInstant(change.timestampMicros()),
                change.type().getLabel(),
                change.type() == ChangeType.INSERT ? null : change.previousOffset(),
                isUpdate ? HexFormat.of().formatHex(mask) : null));
    values.addAll(change.getRow().subList(0, SCHEMA.getColumnCount()));
    values.addAll(oldValues);
    return values;
  }

  private static List<Object> readValues(ResultSet rows) throws SQLException {
    List<Object> values = new ArrayList<>();
    for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
      Object value = rows.getObject(index);
      values.add(
          value instanceof Blob
              ? HexFormat.of().formatHex(rows.getBytes(index))
              : value instanceof OffsetDateTime time ? time.toInstant() : value);
    }
    return values;
  }
}
