package io.lodestar.testkit.event;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** One change of a stream. */
public record StreamedChange(
    int bucket, long offset, long timestampMicros, @Nullable Item before, @Nullable Item after) {
  /** Returns the key of either image. */
  public Key findKey() {
    return requireNonNull(after != null ? after : before).key();
  }
}
