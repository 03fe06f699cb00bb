package io.lodestar.bench.store;

import org.jspecify.annotations.Nullable;

/**
 * The shape of a partial update. It sets some columns, adds a constant to others, and inserts the
 * row if it is absent. With a condition, it applies only to an existing row that satisfies it.
 *
 * @param id unique among the table's updates and below 16, so that an adapter can cache by it
 */
public record Update(
    int id, int[] setColumns, int[] addColumns, long[] addAmounts, @Nullable Threshold condition) {}
