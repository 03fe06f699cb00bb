package io.lodestar.core.stream;

/** How a server compresses the variable-width sections of stream blocks. Readers accept both. */
public enum Compression {
  LZ4,
  ZSTD
}
