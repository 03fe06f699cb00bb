package io.lodestar.testkit.event;

/** A row and the offset of the change that wrote it. */
public record VersionedItem(Item item, long version) {}
