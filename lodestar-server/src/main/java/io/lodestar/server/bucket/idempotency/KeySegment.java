package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What stays in memory of consecutive keys that no longer change. Their first page is a filter, and
 * each other page has the records of an {@link OpenKeySegment} whose ids select it.
 */
final class KeySegment {
  static final int FILTER_PAGE = 0;
  static final long NOT_STORED = 0;

  /** The values of the two validity limits until a loss has set them. */
  private static final long UNLIMITED = -1;

  /** The greatest {@link #maxMillis} of this and all earlier segments of its table. */
  long runningMaxMillis;

  /** The number of the last page in the {@link KeyStore}, or {@link #NOT_STORED}. */
  long lastNumber = NOT_STORED;

  /** Null once the store has synced them. */
  @Nullable List<byte[]> pages;

  /** Set by the {@link KeyBudget}. */
  byte @Nullable [] cachedFilter;

  private final long baseIndex;
  private final long minMillis;
  private long maxMillis;
  private final int pageCount;
  private final int byteCount;

  /** The results of later entries may never have committed. */
  private long lastValidIndex = UNLIMITED;

  /** The changes from this offset on are lost. */
  private long validEndOffset = UNLIMITED;

  KeySegment(long baseIndex, long minMillis, long maxMillis, List<byte[]> pages) {
    this(
        baseIndex,
        minMillis,
        maxMillis,
        pages.size(),
        pages.stream().mapToInt(page -> page.length).sum());
    this.pages = pages;
  }

  private KeySegment(long baseIndex, long minMillis, long maxMillis, int pageCount, int byteCount) {
    this.baseIndex = baseIndex;
    this.minMillis = minMillis;
    this.maxMillis = maxMillis;
    this.pageCount = pageCount;
    this.byteCount = byteCount;
  }

  long getMaxMillis() {
    return maxMillis;
  }

  void limitMaxMillis(long millis) {
    maxMillis = Math.min(maxMillis, millis);
  }

  int getByteCount() {
    return byteCount;
  }

  long getPageNumber(int pageIndex) {
    return lastNumber - (pageCount - 1) + pageIndex;
  }

  boolean coversTime(long millis) {
    return minMillis <= millis && millis <= maxMillis;
  }

  /** Returns the page that holds the key {@code id}, if the segment does. */
  int selectPage(long id) {
    return 1 + Math.floorMod(id, pageCount - 1);
  }

  /**
   * Returns the key's last result in {@code page}. Its outcome is unknown if a loss has taken it.
   */
  @Nullable KeyResult findResult(byte[] page, long id) {
    KeyResult found = null;
    for (var input = new ByteReader(page); input.hasRemaining(); ) {
      long index = baseIndex + input.readVarLong();
      KeyResult result = KeyResult.read(input);
      if (result.id() == id) {
        found =
            isValid(index, result) ? result : KeyResult.ofUnknownOutcome(id, result.fingerprint());
      }
    }
    return found;
  }

  /**
   * Records an epoch that may lack committed entries. Only the first one limits the index, because
   * the indexes of later epochs name other entries.
   */
  void recordLoss(long lastCommittedIndex, long endOffset) {
    if (lastValidIndex == UNLIMITED) {
      lastValidIndex = lastCommittedIndex;
      validEndOffset = endOffset;
    }
    validEndOffset = Math.min(validEndOffset, endOffset);
  }

  /** Includes the pages unless the store has synced them. */
  void write(ByteWriter output) {
    output.writeVarLong(baseIndex);
    output.writeVarLong(minMillis);
    output.writeLong(maxMillis);
    output.writeVarInt(pageCount);
    output.writeVarInt(byteCount);
    output.writeVarLong(lastValidIndex - UNLIMITED);
    output.writeVarLong(validEndOffset - UNLIMITED);
    if (pages != null) {
      pages.forEach(output::writeSizedBytes);
    }
  }

  /** {@code lastNumber} is {@link #NOT_STORED} if the pages are included. */
  static KeySegment read(ByteReader input, long lastNumber) {
    var segment =
        new KeySegment(
            input.readVarLong(),
            input.readVarLong(),
            input.readLong(),
            input.readVarInt(),
            input.readVarInt());
    segment.lastValidIndex = input.readVarLong() + UNLIMITED;
    segment.validEndOffset = input.readVarLong() + UNLIMITED;
    segment.lastNumber = lastNumber;
    if (lastNumber == NOT_STORED) {
      segment.pages = Stream.generate(input::readSizedBytes).limit(segment.pageCount).toList();
    }
    return segment;
  }

  private boolean isValid(long index, KeyResult result) {
    return lastValidIndex == UNLIMITED
        || ((index <= lastValidIndex || result.isCommitted())
            && !result.hasChangeFrom(validEndOffset));
  }
}
