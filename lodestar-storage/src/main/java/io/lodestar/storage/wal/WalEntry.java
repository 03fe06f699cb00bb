package io.lodestar.storage.wal;

/** One entry of a group's log. {@code payload} must not be modified. */
public record WalEntry(long index, long term, byte type, byte[] payload) {}
