package io.lodestar.server.history.state;

import org.jspecify.annotations.Nullable;

/**
 * A dropped table whose history is kept for a restore.
 *
 * @param startAgeMicros the controller's age at which the retention began, or null until a leader
 *     has recorded it
 * @param changeCount the sum of its final tiered offsets, or 0 if unknown
 * @param head the name of its final head, or null if unknown
 */
public record RetainedTable(
    String name,
    long droppedAtMicros,
    @Nullable Long startAgeMicros,
    long changeCount,
    @Nullable String head) {}
