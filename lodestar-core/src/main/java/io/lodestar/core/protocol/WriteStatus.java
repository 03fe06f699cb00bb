package io.lodestar.core.protocol;

import io.lodestar.core.bytes.MalformedDataException;

/** The committed outcome of a write. A retry gets the same one. */
public enum WriteStatus {
  APPLIED(0),
  CONDITION_FAILED(1),

  /** A delete found no row. A batch with such a delete is not applied. */
  NOT_FOUND(2),

  /** The write is invalid, and had no effect. */
  REJECTED(3);

  private static final WriteStatus[] BY_CODE = values();

  private final int code;

  WriteStatus(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  public static WriteStatus fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new MalformedDataException("unknown write status " + code);
    }
    return BY_CODE[code];
  }
}
