package io.lodestar.raft;

/**
 * What a state machine needs to continue after entry {@code index} without the entries up to it.
 * Index 0, with an empty payload, stands for the empty state.
 */
public record Snapshot(long index, byte[] payload) {}
