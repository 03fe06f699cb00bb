package io.lodestar.server.bucket.idempotency;

/**
 * Bloom filters over key ids, in their stored encoding. One in 15,000 probes is a false positive.
 */
final class KeyBloomFilters {
  private static final int BITS_PER_KEY = 20;
  private static final int PROBE_COUNT = 12;

  private KeyBloomFilters() {}

  static byte[] createFilter(int keyCount) {
    return new byte[Math.ceilDiv(keyCount * BITS_PER_KEY, Byte.SIZE)];
  }

  static void addKey(byte[] filter, long id) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bit = computeBitIndex(filter, id, probe);
      filter[bit >>> 3] |= (byte) (1 << (bit & 7));
    }
  }

  static boolean mayContainKey(byte[] filter, long id) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bit = computeBitIndex(filter, id, probe);
      if ((filter[bit >>> 3] & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  /** An id is a part of a SHA-256 hash, so its two halves serve for double hashing. */
  private static int computeBitIndex(byte[] filter, long id, int probe) {
    long hash = Integer.toUnsignedLong((int) id + probe * (int) (id >>> 32));
    return (int) ((hash * filter.length * Byte.SIZE) >>> 32);
  }
}
