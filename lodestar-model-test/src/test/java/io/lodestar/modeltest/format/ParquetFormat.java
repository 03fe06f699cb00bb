package io.lodestar.modeltest.format;

import static java.util.stream.Collectors.joining;

import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.CellCodec;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.model.ValueKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes files to import with Apache Parquet's own writer. */
public final class ParquetFormat {
  private ParquetFormat() {}

  /** {@code adjustedToUtc} selects timestamps with a time zone, or without. */
  public static void writeRows(
      Path file, List<ModelColumn> columns, List<Map<String, Object>> rows, boolean adjustedToUtc)
      throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            columns.stream()
                .map(column -> formatField("optional", column, adjustedToUtc))
                .collect(joining(" ", "message rows { ", " }")));
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .build()) {
      for (Map<String, Object> row : rows) {
        Group group = new SimpleGroup(schema);
        columns.forEach(column -> addValue(group, column, row.get(column.name())));
        writer.write(group);
      }
    }
  }

  private static String formatField(String repetition, ModelColumn column, boolean adjustedToUtc) {
    return repetition
        + " "
        + formatType(column, adjustedToUtc)
        + (column.kind().isNested() ? "" : ";");
  }

  private static String formatType(ModelColumn column, boolean adjustedToUtc) {
    String children =
        column.children().stream()
            .map(
                child ->
                    formatField(child.nullable() ? "optional" : "required", child, adjustedToUtc))
            .collect(joining(" ", " { ", " }"));
    String name = column.name();
    return switch (column.kind()) {
      case BOOLEAN -> "boolean " + name;
      case INT -> "int32 " + name;
      case BIGINT -> "int64 " + name;
      case FLOAT -> "float " + name;
      case DOUBLE -> "double " + name;
      case DECIMAL ->
          "binary " + name + " (DECIMAL(" + column.precision() + "," + column.scale() + "))";
      case STRING, JSON -> "binary " + name + " (STRING)";
      case BYTES -> "binary " + name;
      case DATE -> "int32 " + name + " (DATE)";
      case TIMESTAMP -> "int64 " + name + " (TIMESTAMP(MICROS," + adjustedToUtc + "))";
      case UUID -> "fixed_len_byte_array(16) " + name + " (UUID)";
      case ARRAY -> "group " + name + " (LIST) { repeated group list" + children + " }";
      case MAP -> "group " + name + " (MAP) { repeated group key_value" + children + " }";
      case ROW -> "group " + name + children;
    };
  }

  private static void addValue(Group group, ModelColumn column, Object value) {
    String name = column.name();
    switch (value) {
      case null -> {}
      case List<?> elements -> {
        Group list = group.addGroup(name);
        elements.forEach(
            element -> addValue(list.addGroup(0), column.children().getFirst(), element));
      }
      case Map<?, ?> fields when column.kind() == ValueKind.ROW -> {
        Group row = group.addGroup(name);
        column.children().forEach(field -> addValue(row, field, fields.get(field.name())));
      }
      case Map<?, ?> entries -> {
        Group map = group.addGroup(name);
        entries.forEach(
            (key, entry) -> {
              Group pair = map.addGroup(0);
              addValue(pair, column.children().getFirst(), key);
              addValue(pair, column.children().getLast(), entry);
            });
      }
      case Boolean flag -> group.add(name, flag);
      case Integer number -> group.add(name, number);
      case Long number -> group.add(name, number);
      case Float number -> group.add(name, number);
      case Double number -> group.add(name, number);
      case BigDecimal decimal ->
          group.add(name, Binary.fromConstantByteArray(decimal.unscaledValue().toByteArray()));
      case String text -> group.add(name, text);
      case ByteString bytes -> group.add(name, Binary.fromConstantByteArray(bytes.toArray()));
      case LocalDate date -> group.add(name, (int) date.toEpochDay());
      case Instant time -> group.add(name, ModelValues.toEpochMicros(time));
      default -> group.add(name, Binary.fromConstantByteArray(CellCodec.encodeCell(column, value)));
    }
  }
}
