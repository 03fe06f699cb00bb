package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The type of a column. Only {@code DECIMAL} has a precision and a scale.
 *
 * @param children the {@code element} of an {@code ARRAY}, the {@code key} and {@code value} of a
 *     {@code MAP}, or the fields of a {@code ROW}; empty for a scalar type. All but a key are
 *     nullable.
 */
public record DataType(Kind kind, int precision, int scale, List<Column> children) {
  /** The type without its parameters. */
  public enum Kind {
    BOOLEAN(1),
    INT(4),
    BIGINT(8),
    FLOAT(4),
    DOUBLE(8),
    DECIMAL(8),
    STRING(VARIABLE_WIDTH),
    BYTES(VARIABLE_WIDTH),
    DATE(4),
    TIMESTAMP(8),
    UUID(16),
    JSON(VARIABLE_WIDTH),
    ARRAY(VARIABLE_WIDTH),
    MAP(VARIABLE_WIDTH),
    ROW(VARIABLE_WIDTH);

    private final int width;

    Kind(int width) {
      this.width = width;
    }
  }

  public static final DataType BOOLEAN = of(Kind.BOOLEAN);
  public static final DataType INT = of(Kind.INT);
  public static final DataType BIGINT = of(Kind.BIGINT);
  public static final DataType FLOAT = of(Kind.FLOAT);
  public static final DataType DOUBLE = of(Kind.DOUBLE);
  public static final DataType STRING = of(Kind.STRING);
  public static final DataType BYTES = of(Kind.BYTES);
  public static final DataType DATE = of(Kind.DATE);
  public static final DataType TIMESTAMP = of(Kind.TIMESTAMP);
  public static final DataType UUID = of(Kind.UUID);
  public static final DataType JSON = of(Kind.JSON);

  /** The result of {@link #getWidth} for strings, bytes and nested types. */
  public static final int VARIABLE_WIDTH = 0;

  /** The greatest precision whose unscaled values fit in a long. */
  public static final int MAX_COMPACT_PRECISION = 18;

  private static final int MAX_PRECISION = 38;
  private static final Pattern DECIMAL_SYNTAX =
      Pattern.compile("DECIMAL\\s*\\(\\s*(\\d{1,4})\\s*(?:,\\s*(\\d{1,4})\\s*)?\\)");

  public DataType {
    if (kind == Kind.DECIMAL) {
      checkArgument(
          precision >= 1 && precision <= MAX_PRECISION,
          "DECIMAL precision %s is outside 1..%s",
          precision,
          MAX_PRECISION);
      checkArgument(
          scale >= 0 && scale <= precision, "DECIMAL scale %s is outside 0..%s", scale, precision);
    } else {
      checkArgument(precision == 0 && scale == 0, "%s takes no precision or scale", kind);
    }
    children = List.copyOf(children);
    NestedTypes.checkChildren(kind, children);
  }

  /** Creates a scalar type. */
  public DataType(Kind kind, int precision, int scale) {
    this(kind, precision, scale, List.of());
  }

  public static DataType ofArray(DataType elementType) {
    return new DataType(Kind.ARRAY, 0, 0, NestedTypes.createArrayChildren(elementType));
  }

  public static DataType ofMap(DataType keyType, DataType valueType) {
    return new DataType(Kind.MAP, 0, 0, NestedTypes.createMapChildren(keyType, valueType));
  }

  public static DataType ofRow(List<Column> fields) {
    return new DataType(Kind.ROW, 0, 0, fields);
  }

  public static DataType ofDecimal(int precision, int scale) {
    return new DataType(Kind.DECIMAL, precision, scale);
  }

  /**
   * Parses a type name in any letter case, such as {@code bigint}, {@code DECIMAL(10,2)} or {@code
   * ARRAY<ROW<sku STRING, quantity INT>>}.
   */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static DataType parse(String text) {
    if (text.indexOf('<') >= 0) {
      return NestedTypes.parseType(text.trim());
    }
    String name = text.trim().toUpperCase(Locale.ROOT);
    Matcher decimal = DECIMAL_SYNTAX.matcher(name);
    if (decimal.matches()) {
      String scale = decimal.group(2);
      return ofDecimal(
          Integer.parseInt(decimal.group(1)), scale == null ? 0 : Integer.parseInt(scale));
    }
    for (Kind kind : Kind.values()) {
      if (kind != Kind.DECIMAL && !NestedTypes.isNested(kind) && kind.name().equals(name)) {
        return of(kind);
      }
    }
    throw new IllegalArgumentException(
        "unknown type '"
            + text.trim()
            + "'; expected BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, DECIMAL(p,s), STRING, BYTES, DATE, TIMESTAMP, UUID, JSON, "
            + NestedTypes.SYNTAX);
  }

  /** Returns the length of an encoded cell in bytes, or {@link #VARIABLE_WIDTH}. */
  public int getWidth() {
    return precision <= MAX_COMPACT_PRECISION ? kind.width : 2 * kind.width;
  }

  /** Returns whether the values are strings, which are stored as UTF-8. */
  public boolean isText() {
    return kind == Kind.STRING || kind == Kind.JSON;
  }

  /** Returns whether this is an {@code ARRAY}, a {@code MAP} or a {@code ROW}. */
  public boolean isNested() {
    return NestedTypes.isNested(kind);
  }

  /** Returns the number of scalar types in this one, each of which is a column in Parquet. */
  public int countLeaves() {
    int count = 0;
    for (int index = 0; index < children.size(); index++) {
      count += children.get(index).type().countLeaves();
    }
    return Math.max(1, count);
  }

  /** Returns the number of children at all depths. */
  public int countDescendants() {
    int count = children.size();
    for (Column child : children) {
      count += child.type().countDescendants();
    }
    return count;
  }

  /** Returns whether a column of this type can be incremented. */
  public boolean isNumeric() {
    return switch (kind) {
      case INT, BIGINT, FLOAT, DOUBLE, DECIMAL -> true;
      default -> false;
    };
  }

  /**
   * Returns whether Iceberg allows this promotion. {@code wider} then holds every value exactly.
   */
  public boolean widensTo(DataType wider) {
    return switch (kind) {
      case INT -> wider.kind == Kind.BIGINT;
      case FLOAT -> wider.kind == Kind.DOUBLE;
      case DECIMAL -> wider.kind == kind && wider.scale == scale && wider.precision > precision;
      default -> false;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
      case ARRAY -> "ARRAY<" + children.get(0).type() + ">";
      case MAP -> "MAP<" + children.get(0).type() + ", " + children.get(1).type() + ">";
      case ROW -> "ROW<" + Column.formatList(children) + ">";
      default -> kind.name();
    };
  }

  private static DataType of(Kind kind) {
    return new DataType(kind, 0, 0);
  }
}
