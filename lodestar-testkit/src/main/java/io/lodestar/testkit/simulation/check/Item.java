package io.lodestar.testkit.simulation.check;

import org.jspecify.annotations.Nullable;

/**
 * The values of a row of the simulated table.
 *
 * @param writeId the write that last changed the row
 */
public record Item(long writeId, @Nullable Long stock, @Nullable String note) {}
