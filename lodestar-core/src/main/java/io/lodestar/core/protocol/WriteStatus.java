package io.lodestar.core.protocol;

import io.lodestar.core.bytes.MalformedDataException;
import java.util.Locale;

/** The committed outcome of a write. A retry gets the same one. */
public enum WriteStatus {
  APPLIED(0),
  CONDITION_FAILED(1),

  /** A delete found no row. A batch with such a delete is not applied. */
  NOT_FOUND(2),

  /** The write is invalid, and had no effect. */
  REJECTED(3),

  /** The write's deadline passed before its evaluation, and it had no effect. */
  EXPIRED(4);

  private static final WriteStatus[] BY_CODE = values();

  private final int code;

  WriteStatus(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  /** Returns whether a valid write changed nothing because of the state of a row. */
  public boolean isUnmetCondition() {
    return this == CONDITION_FAILED || this == NOT_FOUND;
  }

  /** Returns the name in the output of the command line and of HTTP, such as {@code not_found}. */
  public String getJsonName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static WriteStatus fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new MalformedDataException("unknown write status " + code);
    }
    return BY_CODE[code];
  }
}
