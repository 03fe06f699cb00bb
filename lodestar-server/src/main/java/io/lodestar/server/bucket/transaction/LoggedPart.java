package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A participant's committed prepare, and from its resolution on the result. */
final class LoggedPart {
  /** Counts the bucket's prepares. Later records name the part by it. */
  final long sequence;

  final AttemptId attempt;

  /** The entry that holds the prepare. */
  final long prepareIndex;

  final long prepareMicros;

  /** Null once the part is resolved. */
  byte @Nullable [] write;

  /** That of the prepare, and then that of the decision. */
  long cutNumber;

  /** That of its first change, or {@link TransactionMessage.Resolved#LOST}. */
  long offset;

  /** See {@link CommitDecision#computeVoteDigest}. It is 0 if an operator committed the part. */
  long voteDigest;

  LoggedPart(long sequence, AttemptId attempt, long prepareIndex, long prepareMicros) {
    this.sequence = sequence;
    this.attempt = attempt;
    this.prepareIndex = prepareIndex;
    this.prepareMicros = prepareMicros;
  }

  static LoggedPart readSnapshot(ByteReader input) {
    var part =
        new LoggedPart(
            input.readVarLong(), AttemptId.read(input), input.readVarLong(), input.readLong());
    if (input.readBoolean()) {
      part.readResolution(input);
    } else {
      part.readPrepare(input);
    }
    return part;
  }

  void writeSnapshot(ByteWriter output) {
    output.writeVarLong(sequence);
    attempt.write(output);
    output.writeVarLong(prepareIndex);
    output.writeLong(prepareMicros);
    output.writeBoolean(write == null);
    if (write == null) {
      writeResolution(output, cutNumber, offset, voteDigest);
    } else {
      writePrepare(output, cutNumber, write);
    }
  }

  static void writePrepare(ByteWriter output, long cutNumber, byte[] write) {
    output.writeVarLong(cutNumber);
    output.writeSizedBytes(write);
  }

  void readPrepare(ByteReader input) {
    cutNumber = input.readVarLong();
    write = input.readSizedBytes();
  }

  static void writeResolution(ByteWriter output, long cutNumber, long offset, long voteDigest) {
    output.writeVarLong(cutNumber);
    output.writeVarLong(offset + 1);
    output.writeLong(voteDigest);
  }

  void readResolution(ByteReader input) {
    write = null;
    cutNumber = input.readVarLong();
    offset = input.readVarLong() - 1;
    voteDigest = input.readLong();
  }
}
