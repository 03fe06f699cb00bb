package io.lodestar.core.memory;

/** The kinds of memory use, from the highest priority to the lowest. */
public enum MemoryClass {
  BLOCK_INDEXES,
  REQUESTS,
  WRITE_BUFFERS,
  FILTERS,
  ROWS,
  CACHES,
  SCANS
}
