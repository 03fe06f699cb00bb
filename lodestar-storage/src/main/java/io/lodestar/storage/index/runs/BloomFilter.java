package io.lodestar.storage.index.runs;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter over sort keys whose probe reads one word. False positives are 1.9% with 10 bits
 * per key, 0.5% with 16 and 0.15% with 24.
 */
final class BloomFilter {
  private static final int BITS_SET_PER_KEY = 5;

  private BloomFilter() {}

  static long getWordCount(long keyCount, int bitsPerKey) {
    return Math.ceilDiv(keyCount * bitsPerKey, Long.SIZE);
  }

  static long hashSortKey(long sortKey) {
    return HashCommon.murmurHash3(sortKey);
  }

  static void addHash(long[] words, long hash) {
    words[getWordIndex(words, hash)] |= getMask(hash);
  }

  static boolean mayContainHash(long[] words, long hash) {
    long mask = getMask(hash);
    return (words[getWordIndex(words, hash)] & mask) == mask;
  }

  private static int getWordIndex(long[] words, long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  private static long getMask(long hash) {
    long mask = 0;
    for (int i = 0; i < BITS_SET_PER_KEY; i++) {
      mask |= 1L << (hash >>> (6 * i));
    }
    return mask;
  }
}
