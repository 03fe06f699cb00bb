package io.lodestar.parquet;

import com.google.common.collect.ImmutableList;
import io.lodestar.core.schema.DataType;
import io.lodestar.parquet.column.LeafColumn;
import io.lodestar.parquet.column.PhysicalTypes;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.SchemaElement;

/** Maps fields to a Parquet schema, with the standard three levels for lists and maps. */
final class FileSchemas {
  private FileSchemas() {}

  /** Returns the schema's elements in depth-first order, from the root. */
  static List<SchemaElement> createElements(List<FileField> fields) {
    List<SchemaElement> elements = new ArrayList<>();
    elements.add(new SchemaElement("table").setNum_children(fields.size()));
    fields.forEach(field -> addElements(field, elements));
    return elements;
  }

  /** Appends the leaves of a top-level {@code field}. */
  static void addLeaves(FileField field, List<LeafColumn> leaves) {
    if (field.type().isNested()) {
      addLeaves(field, List.of(), 0, 0, leaves);
    } else {
      leaves.add(LeafColumn.ofFlatField(field.id(), field.name(), field.type(), field.required()));
    }
  }

  private static void addLeaves(
      FileField field,
      List<String> parentPath,
      int parentRepetitionLevel,
      int parentDefinitionLevel,
      List<LeafColumn> leaves) {
    var path = ImmutableList.<String>builder().addAll(parentPath).add(field.name());
    int repetitionLevel = parentRepetitionLevel;
    int definitionLevel = parentDefinitionLevel + (field.required() ? 0 : 1);
    if (isRepeated(field.type())) {
      path.add(getRepeatedGroupName(field.type()));
      repetitionLevel++;
      definitionLevel++;
    }
    if (!field.type().isNested()) {
      leaves.add(
          new LeafColumn(field.id(), path.build(), field.type(), repetitionLevel, definitionLevel));
    }
    for (FileField child : field.children()) {
      addLeaves(child, path.build(), repetitionLevel, definitionLevel, leaves);
    }
  }

  private static void addElements(FileField field, List<SchemaElement> elements) {
    DataType type = field.type();
    if (!type.isNested()) {
      elements.add(
          PhysicalTypes.newSchemaElement(field.id(), field.name(), type, field.required()));
      return;
    }
    SchemaElement group =
        new SchemaElement(field.name())
            .setField_id(field.id())
            .setRepetition_type(FieldRepetitionType.OPTIONAL)
            .setNum_children(isRepeated(type) ? 1 : field.children().size());
    elements.add(group);
    if (type.kind() == DataType.Kind.ARRAY) {
      group.setConverted_type(ConvertedType.LIST).setLogicalType(LogicalType.LIST(new ListType()));
    } else if (type.kind() == DataType.Kind.MAP) {
      group.setConverted_type(ConvertedType.MAP).setLogicalType(LogicalType.MAP(new MapType()));
    }
    if (isRepeated(type)) {
      elements.add(
          new SchemaElement(getRepeatedGroupName(type))
              .setRepetition_type(FieldRepetitionType.REPEATED)
              .setNum_children(field.children().size()));
    }
    field.children().forEach(child -> addElements(child, elements));
  }

  private static boolean isRepeated(DataType type) {
    return type.kind() == DataType.Kind.ARRAY || type.kind() == DataType.Kind.MAP;
  }

  private static String getRepeatedGroupName(DataType type) {
    return type.kind() == DataType.Kind.ARRAY ? "list" : "key_value";
  }
}
