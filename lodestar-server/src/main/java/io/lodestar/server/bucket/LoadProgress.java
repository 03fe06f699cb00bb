package io.lodestar.server.bucket;

/**
 * The position of an unfinished load from history. The index holds exactly the rows that are live
 * after the changes below {@code endOffset} and whose versions are below {@code nextVersion}.
 */
public record LoadProgress(long endOffset, long nextVersion) {}
