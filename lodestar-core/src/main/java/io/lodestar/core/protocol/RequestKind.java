package io.lodestar.core.protocol;

import io.lodestar.core.bytes.MalformedDataException;

/** The kinds of requests that have separate credit. */
public enum RequestKind {
  LOOKUP,
  WRITE;

  public int getCode() {
    return this == LOOKUP ? 0 : 1;
  }

  public static RequestKind fromCode(long code) {
    if (code != 0 && code != 1) {
      throw new MalformedDataException("unknown request kind " + code);
    }
    return code == 0 ? LOOKUP : WRITE;
  }
}
