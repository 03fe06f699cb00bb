package io.lodestar.storage.index.engine;

import io.lodestar.core.bytes.ByteWriter;

/** Removes parts of the values that runs store. Thread-safe. */
public interface ValueFilter {
  /** Appends the filtered value to {@code output}, or returns false if it would be unchanged. */
  boolean tryFilterValue(byte[] array, int offset, ByteWriter output);
}
