package io.lodestar.history.metadata;

/**
 * The blob store's record that the controller has committed a head. Markers have consecutive
 * sequences, and a replica deletes no WAL above the newest one's {@code tieredOffsets}.
 *
 * @param head the name of the {@link Head}
 */
public record Marker(long sequence, String head, long[] tieredOffsets) {}
