package io.lodestar.core.change;

import io.lodestar.core.bytes.MalformedDataException;

/** What a change did to its row. */
public enum ChangeType {
  INSERT(1),
  UPDATE(2),
  DELETE(3);

  /** The stored code of a {@link #DELETE} of a row that has outlived its table's TTL. */
  public static final int EXPIRY_CODE = 4;

  private final int code;

  ChangeType(int code) {
    this.code = code;
  }

  /** Returns the stored code. */
  public int getCode() {
    return code;
  }

  /** Returns {@code insert}, {@code update} or {@code delete}. */
  public String getLabel() {
    return switch (this) {
      case INSERT -> "insert";
      case UPDATE -> "update";
      case DELETE -> "delete";
    };
  }

  public static ChangeType fromCode(int code) {
    return switch (code) {
      case 1 -> INSERT;
      case 2 -> UPDATE;
      case 3, EXPIRY_CODE -> DELETE;
      default -> throw new MalformedDataException("unknown change type " + code);
    };
  }
}
