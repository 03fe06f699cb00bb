package io.lodestar.testkit.event;

/** A primary key. {@code owner} is the bucket key. */
public record Key(long owner, long item) {}
