package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.index.engine.SymbolTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Chooses the symbols of a {@link SymbolTable}. Each round parses a sample with the last round's
 * table, and gives each slot the symbol that saves the most bytes at the starts of the tokens.
 */
public final class SymbolTrainer {
  private static final int ROUND_COUNT = 4;

  /** Rarer bytes would not recur, and the table would keep them after their row's deletion. */
  private static final int MIN_OCCURRENCE_COUNT = 3;

  /** A symbol with its first byte in the high bits, and the bytes that it saves. */
  private record Candidate(long word, long gain) {}

  private SymbolTrainer() {}

  public static SymbolTable trainTable(byte[] sample, int length) {
    var table = new SymbolTable(new long[SymbolTable.SLOT_COUNT]);
    for (int round = 0; round < ROUND_COUNT; round++) {
      long[] words = listTokenWords(table, sample, length);
      Arrays.sort(words);
      table = chooseSymbols(words);
    }
    return table;
  }

  /** Returns the eight bytes at the start of each token, with the first in the high bits. */
  private static long[] listTokenWords(SymbolTable table, byte[] sample, int length) {
    var words = new LongArrayList();
    for (int position = 0; position + Long.BYTES <= length; ) {
      long word = Bytes.getLong(sample, position);
      words.add(Long.reverseBytes(word));
      int matchLength = table.getMatchLength(word);
      position += matchLength >= SymbolTable.MIN_MATCH_LENGTH ? matchLength : 1;
    }
    return words.toLongArray();
  }

  private static SymbolTable chooseSymbols(long[] sortedWords) {
    long[] symbols = new long[SymbolTable.SLOT_COUNT];
    long[] gains = new long[SymbolTable.SLOT_COUNT];
    for (int start = 0, end; start < sortedWords.length; start = end) {
      end = findGroupEnd(sortedWords, start, sortedWords.length, SymbolTable.MIN_MATCH_LENGTH);
      if (end - start >= MIN_OCCURRENCE_COUNT) {
        Candidate best = extendPrefix(sortedWords, start, end, SymbolTable.MIN_MATCH_LENGTH);
        long symbol = Long.reverseBytes(best.word());
        int slot = SymbolTable.getSlot(symbol);
        if (best.gain() > gains[slot]) {
          gains[slot] = best.gain();
          symbols[slot] = symbol;
        }
      }
    }
    return new SymbolTable(symbols);
  }

  /** Returns the best symbol for a group of words that share {@code prefixLength} bytes. */
  private static Candidate extendPrefix(long[] sortedWords, int start, int end, int prefixLength) {
    var best = new Candidate(sortedWords[start] & getPrefixMask(prefixLength), 0);
    for (int from = start, to; prefixLength < Long.BYTES && from < end; from = to) {
      to = findGroupEnd(sortedWords, from, end, prefixLength + 1);
      if (to - from >= MIN_OCCURRENCE_COUNT) {
        Candidate candidate = extendPrefix(sortedWords, from, to, prefixLength + 1);
        best = candidate.gain() > best.gain() ? candidate : best;
      }
    }
    return new Candidate(best.word(), best.gain() + end - start);
  }

  private static int findGroupEnd(long[] sortedWords, int start, int limit, int prefixLength) {
    long mask = getPrefixMask(prefixLength);
    int end = start + 1;
    while (end < limit && ((sortedWords[end] ^ sortedWords[start]) & mask) == 0) {
      end++;
    }
    return end;
  }

  private static long getPrefixMask(int prefixLength) {
    return -1L << (Long.SIZE - Byte.SIZE * prefixLength);
  }
}
