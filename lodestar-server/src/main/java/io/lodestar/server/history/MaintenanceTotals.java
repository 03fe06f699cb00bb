package io.lodestar.server.history;

/** The changelog files and bases that a node's maintenance tasks have written since its start. */
public record MaintenanceTotals(long compactedFileCount, long baseCount) {}
