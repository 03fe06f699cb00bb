package io.lodestar.core.admin;

/**
 * The progress of a drop, which cannot be revoked. The table leaves the metadata once it is fenced
 * and, unless it is purged, tiered.
 *
 * @param version the metadata version that first marked the table
 * @param timeMicros the wall clock at that moment, for display only
 * @param purge whether its history is deleted instead of kept for a restore
 * @param fenced whether no bucket can serve any longer, which frees the name
 */
public record TableDrop(long version, long timeMicros, boolean purge, boolean fenced) {}
