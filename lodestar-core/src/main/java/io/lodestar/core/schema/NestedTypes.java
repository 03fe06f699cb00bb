package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.lodestar.core.schema.DataType.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The syntax and the rules of {@code ARRAY}, {@code MAP} and {@code ROW}. */
final class NestedTypes {
  static final String SYNTAX = "ARRAY<TYPE>, MAP<TYPE, TYPE> or ROW<NAME TYPE, ...>";

  private static final String DEPTH_ERROR =
      "the type is nested more than " + Limits.MAX_NESTING_DEPTH + " deep";
  private static final String CONSTRAINT_ERROR =
      "'%s' cannot be NOT NULL: only a column can, and not an element, a value or a field in it";
  private static final int MAX_QUOTED_LENGTH = 200;

  private NestedTypes() {}

  static boolean isNested(Kind kind) {
    return kind == Kind.ARRAY || kind == Kind.MAP || kind == Kind.ROW;
  }

  static List<Column> createArrayChildren(DataType elementType) {
    return List.of(new Column("element", elementType, true));
  }

  static List<Column> createMapChildren(DataType keyType, DataType valueType) {
    return List.of(new Column("key", keyType, false), new Column("value", valueType, true));
  }

  static void checkChildren(Kind kind, List<Column> children) {
    switch (kind) {
      case ARRAY ->
          checkArgument(
              children.size() == 1 && children.equals(createArrayChildren(children.get(0).type())),
              "ARRAY takes one nullable child named 'element', not %s",
              children);
      case MAP -> {
        checkArgument(
            children.size() == 2
                && children.equals(
                    createMapChildren(children.get(0).type(), children.get(1).type())),
            "MAP takes the children 'key' and 'value', of which only the second is nullable, not %s",
            children);
        checkKeyType(children.get(0).type());
      }
      case ROW -> checkFields(children);
      default -> checkArgument(children.isEmpty(), "%s takes no children", kind);
    }
    checkArgument(getDepth(children) <= Limits.MAX_NESTING_DEPTH, DEPTH_ERROR);
  }

  /** Parses trimmed text that contains {@code <}. */
  static DataType parseType(String text) {
    checkBrackets(text);
    int start = text.indexOf('<');
    String name = text.substring(0, start).trim().toUpperCase(Locale.ROOT);
    List<String> arguments =
        Column.splitList(text.substring(start + 1, text.length() - 1)).toList();
    if (name.equals("ARRAY") && arguments.size() == 1) {
      return DataType.ofArray(parseArgument(arguments.get(0)));
    } else if (name.equals("MAP") && arguments.size() == 2) {
      return DataType.ofMap(parseArgument(arguments.get(0)), parseArgument(arguments.get(1)));
    } else if (name.equals("ROW")) {
      return DataType.ofRow(arguments.stream().map(Column::parse).toList());
    }
    throw newSyntaxException(text);
  }

  private static DataType parseArgument(String text) {
    Column child = Column.parse("child " + text);
    checkArgument(child.nullable(), CONSTRAINT_ERROR, text.trim());
    return child.type();
  }

  /** Bounds the parser's recursion, and checks that the first bracket closes at the end. */
  private static void checkBrackets(String text) {
    int depth = 0;
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) == '<') {
        checkArgument(++depth <= Limits.MAX_NESTING_DEPTH, DEPTH_ERROR);
      } else if (text.charAt(index) == '>' && --depth <= 0 && index < text.length() - 1) {
        throw newSyntaxException(text);
      }
    }
    if (depth != 0) {
      throw newSyntaxException(text);
    }
  }

  /** Equal keys must have equal cells, equal Java objects and equal texts. */
  private static void checkKeyType(DataType type) {
    checkArgument(
        switch (type.kind()) {
          case BOOLEAN, INT, BIGINT, DECIMAL, STRING, DATE, TIMESTAMP, UUID -> true;
          case FLOAT, DOUBLE, BYTES, JSON, ARRAY, MAP, ROW -> false;
        },
        "the key of a MAP cannot be %s; expected BOOLEAN, INT, BIGINT, DECIMAL, STRING, DATE, TIMESTAMP or UUID",
        type);
  }

  private static void checkFields(List<Column> fields) {
    checkArgument(!fields.isEmpty(), "a ROW needs at least one field");
    Set<String> foldedNames = new HashSet<>();
    for (Column field : fields) {
      checkArgument(field.nullable(), CONSTRAINT_ERROR, field.name());
      checkArgument(
          foldedNames.add(field.name().toLowerCase(Locale.ROOT)),
          "field '%s' of a ROW is defined twice",
          field.name());
    }
  }

  private static int getDepth(List<Column> children) {
    int depth = 0;
    for (Column child : children) {
      depth = Math.max(depth, 1 + getDepth(child.type().children()));
    }
    return depth;
  }

  private static IllegalArgumentException newSyntaxException(String text) {
    return new IllegalArgumentException(
        "invalid type '"
            + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...")
            + "'; expected "
            + SYNTAX);
  }
}
