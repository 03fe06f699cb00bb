package io.lodestar.flink.source;

/** Where a changelog source starts when it has no checkpoint. */
public enum StartupMode {
  /** The current rows as inserts, and then every later change. */
  SNAPSHOT,
  /** The first change that has not expired. */
  EARLIEST,
  LATEST,
  /** The first change at or after a time. */
  TIMESTAMP
}
