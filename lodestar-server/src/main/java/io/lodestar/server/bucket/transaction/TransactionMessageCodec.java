package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.bucket.transaction.TransactionMessage.Commit;
import io.lodestar.server.bucket.transaction.TransactionMessage.Conflict;
import io.lodestar.server.bucket.transaction.TransactionMessage.InDoubt;
import io.lodestar.server.bucket.transaction.TransactionMessage.Pending;
import io.lodestar.server.bucket.transaction.TransactionMessage.Prepare;
import io.lodestar.server.bucket.transaction.TransactionMessage.Query;
import io.lodestar.server.bucket.transaction.TransactionMessage.Release;
import io.lodestar.server.bucket.transaction.TransactionMessage.Resolved;
import io.lodestar.server.bucket.transaction.TransactionMessage.Veto;
import io.lodestar.server.bucket.transaction.TransactionMessage.Vote;

/** Encodes a message as its attempt, its participant, a kind byte and its other fields in order. */
public final class TransactionMessageCodec {
  private static final int PREPARE = 1;
  private static final int COMMIT = 2;
  private static final int RELEASE = 3;
  private static final int IN_DOUBT = 4;
  private static final int VOTE = 5;
  private static final int CONFLICT = 6;
  private static final int VETO = 7;
  private static final int RESOLVED = 8;
  private static final int QUERY = 9;
  private static final int PENDING = 10;

  private TransactionMessageCodec() {}

  public static void writeMessage(ByteWriter output, TransactionMessage message) {
    message.attempt().write(output);
    output.writeVarLong(message.groupId());
    switch (message) {
      case Prepare prepare -> {
        output.writeByte(PREPARE);
        output.writeBoolean(prepare.isProbe());
        prepare.seniority().write(output);
        output.writeVarInt(prepare.schemaId());
        output.writeSizedBytes(prepare.write());
        output.writeVarLongs(prepare.tableIds());
      }
      case Commit commit -> {
        output.writeByte(COMMIT);
        output.writeVarLong(commit.prepareIndex());
        output.writeVarLong(commit.cutNumber());
        output.writeLong(commit.voteDigest());
      }
      case Release release -> {
        output.writeByte(RELEASE);
        output.writeVarLong(release.endedOwnerId());
      }
      case InDoubt _ -> output.writeByte(IN_DOUBT);
      case Vote vote -> {
        output.writeByte(VOTE);
        output.writeVarLong(vote.prepareIndex());
        output.writeVarLong(vote.cutNumber());
      }
      case Conflict conflict -> {
        output.writeByte(CONFLICT);
        output.writeVarInt(conflict.rank());
      }
      case Veto veto -> {
        output.writeByte(VETO);
        output.writeByte(veto.status().getCode());
        output.writeVarInt(veto.operationIndex());
        output.writeString(veto.error());
      }
      case Resolved resolved -> {
        output.writeByte(RESOLVED);
        output.writeVarLong(resolved.offset() + 1);
      }
      case Pending _ -> output.writeByte(PENDING);
      case Query _ -> output.writeByte(QUERY);
    }
  }

  public static TransactionMessage readMessage(ByteReader input) {
    AttemptId attempt = AttemptId.read(input);
    long groupId = input.readVarLong();
    int kind = input.readByte();
    return switch (kind) {
      case PREPARE ->
          new Prepare(
              attempt,
              groupId,
              input.readBoolean(),
              Seniority.read(input),
              input.readVarInt(),
              input.readSizedBytes(),
              input.readVarLongs());
      case COMMIT ->
          new Commit(attempt, groupId, input.readVarLong(), input.readVarLong(), input.readLong());
      case RELEASE -> new Release(attempt, groupId, input.readVarLong());
      case IN_DOUBT -> new InDoubt(attempt, groupId);
      case VOTE -> new Vote(attempt, groupId, input.readVarLong(), input.readVarLong());
      case CONFLICT -> new Conflict(attempt, groupId, input.readVarInt());
      case VETO ->
          new Veto(
              attempt,
              groupId,
              WriteStatus.fromCode(input.readByte()),
              input.readVarInt(),
              input.readString());
      case RESOLVED -> new Resolved(attempt, groupId, input.readVarLong() - 1);
      case PENDING -> new Pending(attempt, groupId);
      case QUERY -> new Query(attempt, groupId);
      default -> throw new MalformedDataException("unknown transaction message kind " + kind);
    };
  }
}
