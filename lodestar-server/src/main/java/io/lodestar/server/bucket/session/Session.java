package io.lodestar.server.bucket.session;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Limits;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The committed state of one client's session: the results that the client has not confirmed. */
public final class Session {
  private static final int STATUS_BITS = 3;
  private static final int INLINE_CAPACITY = 4;

  /** A slot of the ring, and its part of the stored states. */
  private static final long BYTES_PER_RESULT = 16;

  /**
   * A message also counts three times its length: on the heap, in the log start and in the index.
   */
  private static final long BYTES_PER_MESSAGE = 112;

  private final long id;

  /** The greatest stamp of any of its request batches. */
  private long stamp;

  /** By this process's monotonic clock, so that a wall clock that jumps expires nothing. */
  private long lastActiveNanos;

  /** The results of {@code [confirmedSequence, nextSequence)} are retained. */
  private long confirmedSequence;

  private long nextSequence;

  // A ring indexed by sequence, of offset << STATUS_BITS | status. While it is small it is held in
  // fields, which saves each write a CPU cache miss on every replica.
  private long result0;
  private long result1;
  private long result2;
  private long result3;
  private long @Nullable [] results;

  /** The messages of the retained rejections. Most sessions never have one. */
  private @Nullable TreeMap<Long, String> errors;

  private long messageBytes;

  Session(long id, long stamp) {
    this.id = id;
    this.stamp = stamp;
  }

  public long getId() {
    return id;
  }

  long getStamp() {
    return stamp;
  }

  void raiseStamp(long newStamp) {
    stamp = Math.max(stamp, newStamp);
  }

  /**
   * Returns the memory that the results take beyond a session's own. It bounds their encoding too.
   */
  public long getResultBytes() {
    return messageBytes + (results == null ? 0 : results.length * BYTES_PER_RESULT);
  }

  /** Returns whether the retained messages take more memory than {@code resultCount} results. */
  boolean hasMessagesLargerThan(int resultCount) {
    return messageBytes > resultCount * BYTES_PER_RESULT;
  }

  long getLastActiveNanos() {
    return lastActiveNanos;
  }

  long getConfirmedSequence() {
    return confirmedSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Notes activity, and forgets the results below {@code newConfirmedSequence}. */
  void touch(long newConfirmedSequence, long nowNanos) {
    lastActiveNanos = nowNanos;
    confirmedSequence = Math.max(confirmedSequence, newConfirmedSequence);
    nextSequence = Math.max(nextSequence, confirmedSequence);
    if (errors != null) {
      Collection<String> confirmed = errors.headMap(confirmedSequence).values();
      confirmed.forEach(message -> messageBytes -= countMessageBytes(message));
      confirmed.clear();
    }
    long resultCount = nextSequence - confirmedSequence;
    if (results != null
        && results.length > Limits.SMALL_WINDOW_WRITE_COUNT
        && resultCount < results.length / 8) {
      if (resultCount == 0) {
        results = null;
      } else {
        resize(4 * Integer.highestOneBit((int) resultCount));
      }
    }
  }

  /** Stores the result of the next sequence. */
  public void addResult(WriteStatus status, long offset, String error) {
    if (results != null
        && nextSequence == confirmedSequence
        && results.length <= 4 * INLINE_CAPACITY) {
      results = null;
    }
    int capacity = results == null ? INLINE_CAPACITY : results.length;
    if (nextSequence - confirmedSequence == capacity) {
      resize(capacity * 2);
    }
    if (!error.isEmpty()) {
      if (errors == null) {
        errors = new TreeMap<>();
      }
      errors.put(nextSequence, error);
      messageBytes += countMessageBytes(error);
    }
    setResult(nextSequence++, (offset << STATUS_BITS) | status.getCode());
  }

  public WriteStatus getStatus(long sequence) {
    return WriteStatus.fromCode((int) getResult(sequence) & ((1 << STATUS_BITS) - 1));
  }

  public long getOffset(long sequence) {
    return getResult(sequence) >> STATUS_BITS;
  }

  public String getError(long sequence) {
    return errors == null ? "" : errors.getOrDefault(sequence, "");
  }

  public void write(ByteWriter output) {
    output.writeLong(id);
    output.writeLong(stamp);
    output.writeVarLong(confirmedSequence);
    output.writeVarLong(nextSequence - confirmedSequence);
    for (long sequence = confirmedSequence; sequence < nextSequence; sequence++) {
      output.writeByte(getStatus(sequence).getCode());
      output.writeVarLong(getOffset(sequence));
      output.writeString(getError(sequence));
    }
  }

  /** Reads what follows the id and the stamp. */
  public static Session read(long id, long stamp, ByteReader input) {
    Session session = new Session(id, stamp);
    session.touch(input.readVarLong(), 0);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      session.addResult(
          WriteStatus.fromCode(input.readByte()), input.readVarLong(), input.readString());
    }
    return session;
  }

  /** Returns a value that depends on the first and the last field, and so on all cache lines. */
  long readCacheLines() {
    return id + result3;
  }

  private long getResult(long sequence) {
    if (results != null) {
      return results[getRingIndex(sequence, results)];
    }
    return switch ((int) sequence & (INLINE_CAPACITY - 1)) {
      case 0 -> result0;
      case 1 -> result1;
      case 2 -> result2;
      default -> result3;
    };
  }

  private void setResult(long sequence, long result) {
    if (results != null) {
      results[getRingIndex(sequence, results)] = result;
      return;
    }
    switch ((int) sequence & (INLINE_CAPACITY - 1)) {
      case 0 -> result0 = result;
      case 1 -> result1 = result;
      case 2 -> result2 = result;
      default -> result3 = result;
    }
  }

  private void resize(int capacity) {
    long[] resized = new long[capacity];
    for (long sequence = confirmedSequence; sequence < nextSequence; sequence++) {
      resized[getRingIndex(sequence, resized)] = getResult(sequence);
    }
    results = resized;
  }

  private static long countMessageBytes(String message) {
    return BYTES_PER_MESSAGE + 3L * message.length();
  }

  private static int getRingIndex(long sequence, long[] ring) {
    return (int) sequence & (ring.length - 1);
  }
}
