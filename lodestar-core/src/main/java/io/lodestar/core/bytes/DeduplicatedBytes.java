package io.lodestar.core.bytes;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Immutable bytes that share long equal ranges with all other instances. The stored states of a
 * table's replicas differ, but each contains the same column definitions, at another offset. The
 * chunk boundaries therefore depend on the content, through a rolling hash of the last 64 bytes.
 */
public final class DeduplicatedBytes {
  public static final DeduplicatedBytes EMPTY = new DeduplicatedBytes(new byte[0]);

  /** Shorter arrays are kept whole, and are not shared. */
  private static final int MIN_SHARED_LENGTH = 4096;

  private static final int MIN_CHUNK_LENGTH = 128;

  /** A chunk ends where this many high bits of the hash are 0, so after about 1 KiB. */
  private static final int BOUNDARY_BIT_COUNT = 10;

  private static final long[] BYTE_HASHES = new Random(0).longs(256).toArray();
  private static final Interner<Chunk> CHUNKS = Interners.newWeakInterner();

  private static final class Chunk {
    private final byte[] bytes;

    Chunk(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Chunk chunk && Arrays.equals(bytes, chunk.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  private final Chunk[] chunks;
  private final int length;

  /** May keep {@code bytes}, which must not change afterwards. */
  public DeduplicatedBytes(byte[] bytes) {
    length = bytes.length;
    chunks = length < MIN_SHARED_LENGTH ? new Chunk[] {new Chunk(bytes)} : internChunks(bytes);
  }

  public int getLength() {
    return length;
  }

  /** Returns an array that the caller must not change. */
  public byte[] toByteArray() {
    return chunks.length == 1
        ? chunks[0].bytes
        : com.google.common.primitives.Bytes.concat(
            Arrays.stream(chunks).map(chunk -> chunk.bytes).toArray(byte[][]::new));
  }

  private static Chunk[] internChunks(byte[] bytes) {
    List<Chunk> chunks = new ArrayList<>();
    long hash = 0;
    for (int start = 0, end = 1; end <= bytes.length; end++) {
      hash = (hash << 1) + BYTE_HASHES[bytes[end - 1] & 0xff];
      if (end == bytes.length
          || (hash >>> (Long.SIZE - BOUNDARY_BIT_COUNT) == 0 && end - start >= MIN_CHUNK_LENGTH)) {
        chunks.add(CHUNKS.intern(new Chunk(Arrays.copyOfRange(bytes, start, end))));
        start = end;
      }
    }
    return chunks.toArray(Chunk[]::new);
  }
}
