package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** An element of a Parquet file's schema, with its descendants. */
record ParquetNode(SchemaElement element, List<String> path, List<ParquetNode> children) {
  /** Builds the tree of a top-level field from {@link ParquetFooter#listSubtrees}. */
  static ParquetNode fromElements(List<SchemaElement> elements) {
    return readNode(elements.iterator(), List.of());
  }

  Stream<ParquetNode> streamLeaves() {
    return children.isEmpty()
        ? Stream.of(this)
        : children.stream().flatMap(ParquetNode::streamLeaves);
  }

  /**
   * Returns a function that applies the operator of each leaf to its scalars in a value from
   * DuckDB.
   */
  UnaryOperator<Object> createMapper(Function<SchemaElement, UnaryOperator<Object>> operators) {
    UnaryOperator<Object> mapper = createItemMapper(operators);
    return element.getRepetition_type() == FieldRepetitionType.REPEATED
        ? createListMapper(mapper)
        : mapper;
  }

  /** Like {@link #createMapper}, for one value of an element that may be repeated. */
  private UnaryOperator<Object> createItemMapper(
      Function<SchemaElement, UnaryOperator<Object>> operators) {
    if (children.isEmpty()) {
      return operators.apply(element);
    }
    ParquetNode repeated = children.getFirst();
    if (isList()) {
      // These are the format's rules for lists of older writers, which lack the middle level.
      String name = repeated.element.getName();
      boolean isElement =
          repeated.children.size() != 1
              || name.equals("array")
              || name.equals(element.getName() + "_tuple");
      return createListMapper(
          isElement
              ? repeated.createItemMapper(operators)
              : repeated.children.getFirst().createMapper(operators));
    }
    boolean isMap = isMap() && repeated.children.size() == 2;
    List<UnaryOperator<Object>> mappers =
        (isMap ? repeated.children : children)
            .stream().map(child -> child.createMapper(operators)).toList();
    return value -> {
      checkStructure(
          value instanceof Map<?, ?> entries && (isMap || entries.size() == mappers.size()));
      Map<@Nullable Object, @Nullable Object> result = new LinkedHashMap<>();
      ((Map<?, ?>) value)
          .forEach(
              (key, entry) ->
                  result.put(
                      isMap ? applyMapper(mappers.getFirst(), key) : key,
                      applyMapper(mappers.get(isMap ? 1 : result.size()), entry)));
      checkArgument(
          result.size() == ((Map<?, ?>) value).size(),
          "column '%s' has a map with a key twice",
          path.getFirst());
      return result;
    };
  }

  private UnaryOperator<Object> createListMapper(UnaryOperator<Object> mapper) {
    return value -> {
      checkStructure(value instanceof List);
      return ((List<?>) value).stream().map(item -> applyMapper(mapper, item)).toList();
    };
  }

  private void checkStructure(boolean isExpected) {
    checkArgument(
        isExpected, "column '%s' has an unsupported nested structure", String.join(".", path));
  }

  private boolean isList() {
    return element.getConverted_type() == ConvertedType.LIST
        || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
  }

  private boolean isMap() {
    return element.getConverted_type() == ConvertedType.MAP
        || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
        || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
  }

  private static @Nullable Object applyMapper(
      UnaryOperator<Object> mapper, @Nullable Object value) {
    return value == null ? null : mapper.apply(value);
  }

  private static ParquetNode readNode(Iterator<SchemaElement> elements, List<String> parentPath) {
    SchemaElement element = elements.next();
    List<String> path =
        ImmutableList.<String>builder().addAll(parentPath).add(element.getName()).build();
    List<ParquetNode> children = new ArrayList<>();
    while (children.size() < element.getNum_children()) {
      children.add(readNode(elements, path));
    }
    return new ParquetNode(element, path, children);
  }
}
