package io.lodestar.server.erasure;

/**
 * What one holder of a table's values can prove.
 *
 * @param timestampMicros it has no value that was replaced before this time, which is 0 if unknown
 * @param reason why the time is not later
 */
public record ErasureBound(long timestampMicros, String reason) {}
