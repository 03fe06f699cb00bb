package io.lodestar.client;

/** A row that a lookup found. {@code version} is the offset of the change that last wrote it. */
public record StoredRow(Row row, int bucket, long version) {}
