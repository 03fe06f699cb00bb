package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.server.stream.StoredReader.NO_EPOCH;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.Offsets;
import java.util.TreeMap;

/**
 * A logged edit of a named reader. docs/reference/formats/stream.md has the encoding.
 *
 * @param generation before format version 4, the registry's version that the caller had seen
 */
record ReaderCommand(int formatVersion, int tableId, String name, long generation, Edit edit) {
  static final int FORMAT_VERSION = 4;
  private static final int MIN_FORMAT_VERSION = 2;

  private static final int COMMIT = 1;
  private static final int DELETE = 2;
  private static final int SET_OWNER = 3;
  private static final int RESET = 4;

  sealed interface Edit {}

  record Commit(Committer committer, int bucketCount, long timeMicros, Offsets offsets)
      implements Edit {}

  record Reset(long requestId, Commit commit) implements Edit {}

  record OwnerChange(long requestId, String owner) implements Edit {}

  record Deletion() implements Edit {}

  static byte[] encode(int tableId, String name, long generation, Edit edit) {
    ReaderRpcs.checkReaderName(name);
    checkArgument(generation >= 0, "generation=%s is negative", generation);
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeByte(
        switch (edit) {
          case Commit _ -> COMMIT;
          case Deletion _ -> DELETE;
          case OwnerChange _ -> SET_OWNER;
          case Reset _ -> RESET;
        });
    output.writeVarInt(tableId);
    output.writeString(name);
    output.writeVarLong(generation);
    switch (edit) {
      case Commit commit -> writeCommit(commit, output);
      case Deletion _ -> {}
      case OwnerChange change -> {
        output.writeLong(change.requestId());
        output.writeString(change.owner());
      }
      case Reset reset -> {
        output.writeLong(reset.requestId());
        writeCommit(reset.commit(), output);
      }
    }
    return output.toByteArray();
  }

  static ReaderCommand decode(byte[] command) {
    var input = new ByteReader(command);
    int formatVersion = readFormatVersion(input);
    int type = input.readByte();
    return new ReaderCommand(
        formatVersion,
        input.readVarInt(),
        input.readString(),
        input.readVarLong(),
        switch (type) {
          case COMMIT -> readCommit(input, formatVersion);
          case DELETE -> new Deletion();
          case SET_OWNER ->
              new OwnerChange(formatVersion >= 4 ? input.readLong() : 0, input.readString());
          case RESET -> new Reset(input.readLong(), readCommit(input, formatVersion));
          default -> throw new IllegalStateException("unknown reader command type " + type);
        });
  }

  static int readFormatVersion(ByteReader input) {
    int found = input.readByte();
    checkState(
        found >= MIN_FORMAT_VERSION && found <= FORMAT_VERSION,
        "reader record version %s is outside the supported %s..%s",
        found,
        MIN_FORMAT_VERSION,
        FORMAT_VERSION);
    return found;
  }

  private static void writeCommit(Commit commit, ByteWriter output) {
    commit.committer().write(output);
    output.writeVarInt(commit.bucketCount());
    output.writeLong(commit.timeMicros());
    Offsets offsets = commit.offsets();
    output.writeVarInt(offsets.offsets().size());
    offsets
        .offsets()
        .forEach(
            (bucket, offset) -> {
              output.writeVarInt(bucket);
              output.writeVarLong(offset);
              output.writeVarInt(offsets.epochs().getOrDefault(bucket, NO_EPOCH) - NO_EPOCH);
              output.writeInt(offsets.terms().getOrDefault(bucket, TermLog.UNKNOWN));
            });
  }

  private static Commit readCommit(ByteReader input, int formatVersion) {
    var commit =
        new Commit(
            formatVersion >= 3 ? Committer.read(input) : Committer.LEGACY,
            input.readVarInt(),
            input.readLong(),
            new Offsets(new TreeMap<>(), new TreeMap<>(), new TreeMap<>()));
    for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
      StoredReader.addBucket(
          commit.offsets(),
          input.readVarInt(),
          input.readVarLong(),
          StoredReader.readEpoch(input, formatVersion),
          StoredReader.readTerm(input, formatVersion));
    }
    return commit;
  }
}
