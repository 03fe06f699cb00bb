package io.lodestar.core.row;

import com.google.common.collect.Maps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Operations on the lists and maps that are the values of nested types. */
public final class NestedValues {
  private NestedValues() {}

  /**
   * Returns a copy of {@code value} in which {@code mapper} has replaced each non-null element,
   * key, map value and field. What lacks the type's structure is kept, for {@link Values#convert}
   * to refuse.
   */
  public static Object mapChildren(
      Column column, Object value, BiFunction<Column, Object, @Nullable Object> mapper) {
    DataType.Kind kind = column.type().kind();
    List<Column> children = column.type().children();
    if (kind == DataType.Kind.ARRAY && value instanceof List<?> elements) {
      List<@Nullable Object> result = new ArrayList<>(elements.size());
      for (Object element : elements) {
        result.add(mapChild(column, children.get(0), result.size(), element, mapper));
      }
      return result;
    }
    if (kind == DataType.Kind.ARRAY || !(value instanceof Map<?, ?> entries)) {
      return value;
    }
    Map<@Nullable Object, @Nullable Object> result =
        Maps.newLinkedHashMapWithExpectedSize(entries.size());
    if (kind == DataType.Kind.ROW) {
      result.putAll(entries);
      for (Column field : children) {
        result.put(field.name(), mapChild(column, field, null, entries.get(field.name()), mapper));
      }
      return result;
    }
    for (Map.Entry<?, ?> entry : entries.entrySet()) {
      Object key = mapChild(column, children.get(0), null, entry.getKey(), mapper);
      if (key != null && result.containsKey(key)) {
        throw Values.newDuplicateKeyException(column, key);
      }
      result.put(key, mapChild(column, children.get(1), key, entry.getValue(), mapper));
    }
    return result;
  }

  /** Like {@link Objects#deepEquals}, also for the byte arrays inside lists and maps. */
  public static boolean areEqual(@Nullable Object left, @Nullable Object right) {
    if (left instanceof List<?> leftList && right instanceof List<?> rightList) {
      var others = rightList.iterator();
      return leftList.size() == rightList.size()
          && leftList.stream().allMatch(element -> areEqual(element, others.next()));
    }
    if (left instanceof Map<?, ?> leftMap && right instanceof Map<?, ?> rightMap) {
      return leftMap.keySet().equals(rightMap.keySet())
          && leftMap.entrySet().stream()
              .allMatch(entry -> areEqual(entry.getValue(), rightMap.get(entry.getKey())));
    }
    return Objects.deepEquals(left, right);
  }

  /** Returns the hash code that goes with {@link #areEqual}. */
  public static int computeHash(@Nullable Object value) {
    if (value instanceof List<?> elements) {
      return elements.stream()
          .mapToInt(NestedValues::computeHash)
          .reduce(1, (hash, next) -> 31 * hash + next);
    }
    if (value instanceof Map<?, ?> entries) {
      return entries.entrySet().stream()
          .mapToInt(entry -> Objects.hashCode(entry.getKey()) ^ computeHash(entry.getValue()))
          .sum();
    }
    return value instanceof byte[] bytes ? Arrays.hashCode(bytes) : Objects.hashCode(value);
  }

  private static @Nullable Object mapChild(
      Column parent,
      Column child,
      @Nullable Object index,
      @Nullable Object value,
      BiFunction<Column, Object, @Nullable Object> mapper) {
    try {
      return value == null ? null : mapper.apply(child, value);
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, parent, child, index);
    }
  }
}
