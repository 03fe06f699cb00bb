package io.lodestar.server.bucket.log;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import java.util.OptionalLong;

/**
 * The record {@link Entries#EPOCH}.
 *
 * @param keepsLog false if the bucket continues at {@code historyEndOffset}, and its old tail may
 *     never have committed
 * @param mayLackEntries whether committed entries may be lost
 * @param historyTimes the unreliable times of history
 * @param replacesChanges whether an earlier epoch may have served other changes than history has
 * @param terms the bucket's terms from now on
 * @param divergenceOffset only in entries of version 5: the first served change that history lacks
 */
public record EpochStart(
    int number,
    long historyEndOffset,
    boolean keepsLog,
    boolean mayLackEntries,
    UnreliableTimes historyTimes,
    boolean replacesChanges,
    TermLog terms,
    OptionalLong divergenceOffset) {
  public EpochStart(
      int number,
      long historyEndOffset,
      boolean keepsLog,
      boolean mayLackEntries,
      UnreliableTimes historyTimes,
      boolean replacesChanges,
      TermLog terms) {
    this(
        number,
        historyEndOffset,
        keepsLog,
        mayLackEntries,
        historyTimes,
        replacesChanges,
        terms,
        OptionalLong.empty());
  }

  /** Reads the fields that follow the kind, up to the end of an entry of {@code entryVersion}. */
  public static EpochStart read(ByteReader input, int entryVersion) {
    return new EpochStart(
        input.readVarInt(),
        input.readVarLong(),
        input.readBoolean(),
        entryVersion == 1 || input.readBoolean(),
        entryVersion == 1 ? UnreliableTimes.NONE : UnreliableTimes.read(input),
        entryVersion >= 6 && input.readBoolean(),
        entryVersion >= 6 ? TermLog.read(input) : TermLog.EMPTY,
        input.hasRemaining() ? OptionalLong.of(input.readVarLong()) : OptionalLong.empty());
  }

  /** Writes the record's kind and its fields. */
  public void write(ByteWriter output) {
    output.writeByte(Entries.EPOCH);
    output.writeVarInt(number);
    output.writeVarLong(historyEndOffset);
    output.writeBoolean(keepsLog);
    output.writeBoolean(mayLackEntries);
    historyTimes.write(output);
    output.writeBoolean(replacesChanges);
    terms.write(output);
  }
}
