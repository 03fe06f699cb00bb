package io.lodestar.modeltest.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A change. An insert has no {@code before}, and a delete has no {@code after}. */
public record ModelChange(
    int bucket,
    long offset,
    Instant timestamp,
    String op,
    Map<String, Object> before,
    Map<String, Object> after,
    boolean expired) {
  public static final String INSERT = "insert";
  public static final String UPDATE = "update";
  public static final String DELETE = "delete";

  public ModelChange(
      int bucket,
      long offset,
      Instant timestamp,
      String op,
      Map<String, Object> before,
      Map<String, Object> after) {
    this(bucket, offset, timestamp, op, before, after, /* expired= */ false);
  }

  /** Returns the after-image or, for a delete, the deleted row. */
  public Map<String, Object> getRow() {
    return after == null ? before : after;
  }

  public static List<ModelChange> projectAll(List<ModelChange> changes, List<ModelColumn> columns) {
    return changes.stream()
        .map(
            change ->
                new ModelChange(
                    change.bucket,
                    change.offset,
                    change.timestamp,
                    change.op,
                    ModelRows.projectRow(change.before, columns),
                    ModelRows.projectRow(change.after, columns),
                    change.expired))
        .toList();
  }

  ModelChange withTimestamp(Instant time) {
    return new ModelChange(bucket, offset, time, op, before, after, expired);
  }

  ModelChange toInsert() {
    return new ModelChange(bucket, offset, timestamp, INSERT, null, after);
  }
}
