package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteStatus;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The committed state of one client's session: the results that the client has not confirmed. */
final class Session {
  private static final int STATUS_BITS = 2;
  private static final int INITIAL_CAPACITY = 2;

  private final long id;
  private final long stamp;
  private final long fingerprint;

  /** By this process's monotonic clock, so that a wall clock that jumps expires nothing. */
  private long lastActiveNanos;

  /** The results of {@code [confirmedSequence, nextSequence)} are retained. */
  private long confirmedSequence;

  private long nextSequence;

  /** A ring indexed by sequence: {@code offset << STATUS_BITS | status}. */
  private long[] results = new long[INITIAL_CAPACITY];

  /** The messages of the retained rejections. Most sessions never have one. */
  private @Nullable TreeMap<Long, String> errors;

  Session(long id, long stamp, long fingerprint) {
    this.id = id;
    this.stamp = stamp;
    this.fingerprint = fingerprint;
  }

  long getId() {
    return id;
  }

  long getStamp() {
    return stamp;
  }

  long getFingerprint() {
    return fingerprint;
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
      errors.headMap(confirmedSequence).clear();
    }
    if (results.length > 256 && nextSequence - confirmedSequence < results.length / 8) {
      resize(results.length / 4);
    }
  }

  /** Stores the result of the next sequence. */
  void addResult(WriteStatus status, long offset, String error) {
    if (nextSequence - confirmedSequence == results.length) {
      resize(results.length * 2);
    }
    if (status == WriteStatus.REJECTED) {
      if (errors == null) {
        errors = new TreeMap<>();
      }
      errors.put(nextSequence, error);
    }
    results[getRingIndex(nextSequence++, results)] = (offset << STATUS_BITS) | status.getCode();
  }

  WriteStatus getStatus(long sequence) {
    return WriteStatus.fromCode(
        (int) results[getRingIndex(sequence, results)] & ((1 << STATUS_BITS) - 1));
  }

  long getOffset(long sequence) {
    return results[getRingIndex(sequence, results)] >> STATUS_BITS;
  }

  String getError(long sequence) {
    return errors == null ? "" : errors.getOrDefault(sequence, "");
  }

  void write(ByteWriter output) {
    output.writeLong(id);
    output.writeLong(stamp);
    output.writeVarLong(fingerprint);
    output.writeVarLong(confirmedSequence);
    output.writeVarLong(nextSequence - confirmedSequence);
    for (long sequence = confirmedSequence; sequence < nextSequence; sequence++) {
      output.writeByte(getStatus(sequence).getCode());
      output.writeVarLong(getOffset(sequence));
      output.writeString(getError(sequence));
    }
  }

  static Session read(ByteReader input) {
    Session session = new Session(input.readLong(), input.readLong(), input.readVarLong());
    session.touch(input.readVarLong(), 0);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      session.addResult(
          WriteStatus.fromCode(input.readByte()), input.readVarLong(), input.readString());
    }
    return session;
  }

  private void resize(int capacity) {
    long[] resized = new long[capacity];
    for (long sequence = confirmedSequence; sequence < nextSequence; sequence++) {
      resized[getRingIndex(sequence, resized)] = results[getRingIndex(sequence, results)];
    }
    results = resized;
  }

  private static int getRingIndex(long sequence, long[] ring) {
    return (int) sequence & (ring.length - 1);
  }
}
