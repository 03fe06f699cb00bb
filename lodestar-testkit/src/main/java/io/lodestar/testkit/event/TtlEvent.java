package io.lodestar.testkit.event;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event of the table with a TTL. One thread makes all of its requests, one at a time. */
public sealed interface TtlEvent extends Event {
  /** An acknowledged write, whose row has {@code startNanos} as its value. */
  record TtlWrite(int id, long startNanos, long ttlNanos) implements TtlEvent {}

  /** Lookups that found no row. */
  record TtlAbsence(List<Integer> ids, long endNanos) implements TtlEvent {}

  /** All changes, read after every row had become absent. */
  record TtlChangelog(List<TtlChange> changes) implements TtlEvent {}

  /** A change, with the values of its images. */
  record TtlChange(int id, @Nullable Long before, @Nullable Long after, boolean expired) {}
}
