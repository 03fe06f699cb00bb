package io.lodestar.bench.store;

import java.util.UUID;

/** The column types that a workload can use. */
public enum ValueType {
  BOOLEAN,
  INT,
  BIGINT,
  DOUBLE,
  DATE,
  TIMESTAMP,
  STRING,
  BYTES,
  UUID;

  /** Returns whether a {@link Row} holds this type as bytes instead of a {@code long}. */
  public boolean isBinary() {
    return this == STRING || this == BYTES || this == UUID;
  }

  public boolean isInteger() {
    return this == INT || this == BIGINT;
  }
}
