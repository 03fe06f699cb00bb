package io.lodestar.bench.report;

/** What is counted of the servers, summed over all of them. */
public enum ServerCounter {
  CPU_NANOS,
  /** Like the next one, of any process of the machine, on any disk. */
  DISK_READ_BYTES,
  DISK_WRITTEN_BYTES,
  /** Sent by any process of the machine, on any interface, loopback included. */
  PACKETS,
  /** The size of {@link #PACKETS}. */
  NETWORK_BYTES,
  ALLOCATED_BYTES,
  COMPACTED_FILES,
  BASES,
  INDEX_MERGED_BYTES
}
