package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter over sort keys whose probe reads one word. False positives are 1.9% with 10 bits
 * per key, 0.5% with 16 and 0.15% with 24. Each fold ORs adjacent words, and so halves the memory
 * for more false positives: about 12% with 5 bits per key.
 */
final class BloomFilter {
  private static final int BITS_SET_PER_KEY = 5;

  /** Before folding. */
  private final int wordCount;

  private final int foldCount;
  private final long[] words;

  BloomFilter(int wordCount, int foldCount) {
    this.wordCount = wordCount;
    this.foldCount = foldCount;
    words = new long[getFoldedWordCount(wordCount, foldCount)];
  }

  static BloomFilter read(WordReader input, int wordCount, int foldCount)
      throws CorruptIndexException {
    var filter = new BloomFilter(wordCount, foldCount);
    for (int i = 0; i < wordCount; i++) {
      filter.words[i >>> foldCount] |= input.readWord();
    }
    input.verifyChecksum();
    return filter;
  }

  static int getFoldedWordCount(int wordCount, int foldCount) {
    return Math.ceilDiv(wordCount, 1 << foldCount);
  }

  static double estimateFalsePositiveRate(double bitsPerKey) {
    return Math.pow(1 - Math.exp(-BITS_SET_PER_KEY / bitsPerKey), BITS_SET_PER_KEY);
  }

  static long hashSortKey(long sortKey) {
    return HashCommon.murmurHash3(sortKey);
  }

  long[] getWords() {
    return words;
  }

  int getFoldCount() {
    return foldCount;
  }

  /** Returns a copy with {@code newFoldCount}, which is at least this filter's. */
  BloomFilter fold(int newFoldCount) {
    var folded = new BloomFilter(wordCount, newFoldCount);
    for (int i = 0; i < words.length; i++) {
      folded.words[i >>> (newFoldCount - foldCount)] |= words[i];
    }
    return folded;
  }

  void addHash(long hash) {
    words[getWordIndex(hash)] |= getMask(hash);
  }

  /** Returns 1 if the hash may have been added, and otherwise 0, without a branch. */
  long probeHash(long hash) {
    long missingBits = getMask(hash) & ~words[getWordIndex(hash)];
    return ~(missingBits | -missingBits) >>> (Long.SIZE - 1);
  }

  private int getWordIndex(long hash) {
    return (int) (((hash >>> 32) * wordCount) >>> 32) >>> foldCount;
  }

  private static long getMask(long hash) {
    long mask = 0;
    for (int i = 0; i < BITS_SET_PER_KEY; i++) {
      mask |= 1L << (hash >>> (6 * i));
    }
    return mask;
  }
}
