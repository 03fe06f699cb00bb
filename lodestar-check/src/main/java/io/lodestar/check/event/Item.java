package io.lodestar.check.event;

import org.jspecify.annotations.Nullable;

/** A row. {@code writeId} names the write that produced it, so no two versions are equal. */
public record Item(Key key, long writeId, @Nullable Long stock, @Nullable String note) {
  /** Returns the row as a projected stream delivers it. */
  public Item withoutNote() {
    return new Item(key, writeId, stock, null);
  }
}
