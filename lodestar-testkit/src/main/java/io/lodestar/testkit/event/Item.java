package io.lodestar.testkit.event;

import org.jspecify.annotations.Nullable;

/** A row. {@code writeId} names the write that produced it, so no two versions are equal. */
public record Item(Key key, long writeId, @Nullable Long stock, @Nullable String note) {}
