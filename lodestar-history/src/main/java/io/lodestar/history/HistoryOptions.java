package io.lodestar.history;

import java.time.Duration;

/**
 * The settings of history maintenance.
 *
 * @param planLifetime how long a superseded object stays readable
 * @param compactionInterval the longest time for which tiered files stay uncompacted
 * @param targetFileBytes the length of compacted files and base files
 * @param baseInterval the age at which the base of a small, changed bucket is replaced
 * @param baseMinChanges the fewest changes that justify a base before {@code baseInterval}
 */
public record HistoryOptions(
    Duration planLifetime,
    Duration compactionInterval,
    long targetFileBytes,
    Duration baseInterval,
    long baseMinChanges) {
  public static final HistoryOptions DEFAULT =
      new HistoryOptions(
          Duration.ofHours(1), Duration.ofHours(1), 512L << 20, Duration.ofHours(1), 1_000_000);
}
