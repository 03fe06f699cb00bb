package io.lodestar.modeltest.model;

/** The column types, without their parameters. */
public enum ValueKind {
  BOOLEAN,
  INT,
  BIGINT,
  FLOAT,
  DOUBLE,
  DECIMAL,
  STRING,
  JSON,
  BYTES,
  DATE,
  TIMESTAMP,
  UUID,
  ARRAY,
  MAP,
  ROW;

  public boolean isNested() {
    return this == ARRAY || this == MAP || this == ROW;
  }

  public boolean isFloatingPoint() {
    return this == FLOAT || this == DOUBLE;
  }

  public boolean isNumeric() {
    return this == INT || this == BIGINT || this == DECIMAL || isFloatingPoint();
  }
}
