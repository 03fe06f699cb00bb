package io.lodestar.testkit.simulation.check;

import org.jspecify.annotations.Nullable;

/** One change, as a stream delivered it. A missing image is null. */
public record ItemChange(
    int bucket,
    long offset,
    long timestampMicros,
    ItemKey key,
    @Nullable Item before,
    @Nullable Item after) {}
