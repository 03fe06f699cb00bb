package io.lodestar.raft;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.CompressedPayload;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.raft.Message.Append;
import io.lodestar.raft.Message.AppendAccepted;
import io.lodestar.raft.Message.AppendRejected;
import io.lodestar.raft.Message.InstallSnapshot;
import io.lodestar.raft.Message.RecoveryRequest;
import io.lodestar.raft.Message.RecoveryResponse;
import io.lodestar.raft.Message.TimeoutNow;
import io.lodestar.raft.Message.VoteRequest;
import io.lodestar.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary form of a {@link Message}: a type byte, the term, then the other fields in order. */
public final class MessageCodec {
  private static final int APPEND = 1;
  private static final int APPEND_ACCEPTED = 2;
  private static final int APPEND_REJECTED = 3;
  private static final int INSTALL_SNAPSHOT = 4;
  private static final int VOTE_REQUEST = 5;
  private static final int VOTE_RESPONSE = 6;
  private static final int TIMEOUT_NOW = 7;
  private static final int RECOVERY_REQUEST = 8;
  private static final int RECOVERY_RESPONSE = 9;

  private static final List<Readiness> READINESS_BY_CODE =
      List.of(Readiness.NONE, Readiness.LOG_ONLY, Readiness.DEGRADED, Readiness.READY);

  /** The entry type of a command that is compressed with the connection's codec. */
  private static final int COMPRESSED_COMMAND = 3;

  private MessageCodec() {}

  public static void writeMessage(ByteWriter out, Message message) {
    writeMessage(out, message, null);
  }

  /** Writes the compressed form of the entries that have one from {@code codec}. */
  public static void writeMessage(
      ByteWriter out, Message message, CompressedPayload.@Nullable Codec codec) {
    switch (message) {
      case Append append -> {
        writeHeader(out, APPEND, message);
        out.writeVarLong(append.previousIndex());
        out.writeVarLong(append.previousTerm());
        out.writeVarLong(append.commitIndex());
        out.writeVarInt(append.entries().size());
        for (Entry entry : append.entries()) {
          out.writeVarLong(entry.term());
          CompressedPayload compressed = entry.compressed();
          if (compressed != null && compressed.codec().equals(codec)) {
            out.writeByte(COMPRESSED_COMMAND);
            out.writeSizedBytes(compressed.array(), compressed.offset(), compressed.length());
          } else {
            out.writeByte(entry.type());
            out.writeSizedBytes(entry.payload());
          }
        }
      }
      case AppendAccepted accepted -> {
        writeHeader(out, APPEND_ACCEPTED, message);
        out.writeVarLong(accepted.verifiedIndex());
        out.writeVarLong(accepted.durableIndex());
        out.writeVarLong(accepted.commitIndex());
        out.writeByte(READINESS_BY_CODE.indexOf(accepted.readiness()));
      }
      case AppendRejected rejected -> {
        writeHeader(out, APPEND_REJECTED, message);
        out.writeVarLong(rejected.previousIndex());
        writePosition(out, rejected.hint());
      }
      case InstallSnapshot install -> {
        writeHeader(out, INSTALL_SNAPSHOT, message);
        out.writeVarLong(install.start().term());
        install.start().configuration().writeTo(out);
        out.writeVarLong(install.start().snapshot().index());
        out.writeSizedBytes(install.start().snapshot().payload());
      }
      case VoteRequest request -> {
        writeHeader(out, VOTE_REQUEST, message);
        out.writeBoolean(request.preVote());
        writePosition(out, request.logEnd());
      }
      case VoteResponse response -> {
        writeHeader(out, VOTE_RESPONSE, message);
        out.writeVarLong(response.requestTerm());
        out.writeBoolean(response.preVote());
        out.writeBoolean(response.granted());
        out.writeBoolean(response.intact());
        out.writeBoolean(response.dropped());
        out.writeBoolean(response.awaitsHistory());
      }
      case TimeoutNow timeout -> {
        writeHeader(out, TIMEOUT_NOW, message);
        out.writeByte(READINESS_BY_CODE.indexOf(timeout.minReadiness()));
      }
      case RecoveryRequest request -> {
        writeHeader(out, RECOVERY_REQUEST, message);
        out.writeLong(request.nonce());
        out.writeBoolean(request.firstRound());
        out.writeVarLong(request.incarnation());
      }
      case RecoveryResponse response -> {
        writeHeader(out, RECOVERY_RESPONSE, message);
        out.writeLong(response.nonce());
        writePosition(out, response.logEnd());
        out.writeBoolean(response.dataLost());
        response.committed().writeTo(out);
        response.latest().writeTo(out);
        Configuration.writeNodeIds(out, response.lostNodes());
        out.writeVarLong(response.recreatedVersion());
        response.incarnations().writeTo(out);
        out.writeBoolean(response.knowsIncarnations());
        out.writeBoolean(response.mayBeBackup());
      }
    }
  }

  /** Reads one message, or throws {@link MalformedDataException}. */
  public static Message readMessage(ByteReader in) {
    return readMessage(in, null);
  }

  /** {@code codec} is the one that was given to {@link #writeMessage}. */
  public static Message readMessage(ByteReader in, CompressedPayload.@Nullable Codec codec) {
    Message message = readFields(in, codec);
    if (!isConsistent(message)) {
      throw new MalformedDataException(
          "the terms or indexes of a "
              + message.getClass().getSimpleName()
              + " of term="
              + message.term()
              + " contradict each other");
    }
    return message;
  }

  /** A message that contradicts itself would violate an invariant, and stop its receiver. */
  private static boolean isConsistent(Message message) {
    return switch (message) {
      case Append append -> hasOrderedEntries(append);
      case AppendAccepted accepted -> accepted.durableIndex() <= accepted.verifiedIndex();
      case InstallSnapshot(long term, LogStart start) ->
          start.term() <= term && start.configuration().index() <= start.snapshot().index();
      default -> true;
    };
  }

  private static boolean hasOrderedEntries(Append append) {
    long index = append.previousIndex();
    long term = append.previousTerm();
    for (Entry entry : append.entries()) {
      index++;
      if (entry.term() < term
          || (entry.type() == Entry.CONFIGURATION
              && entry.decodeConfiguration().index() != index)) {
        return false;
      }
      term = entry.term();
    }
    return term <= append.term();
  }

  private static Message readFields(ByteReader in, CompressedPayload.@Nullable Codec codec) {
    int type = in.readByte();
    long term = readUnsigned(in);
    return switch (type) {
      case APPEND ->
          new Append(
              term, readUnsigned(in), readUnsigned(in), readUnsigned(in), readEntries(in, codec));
      case APPEND_ACCEPTED ->
          new AppendAccepted(
              term, readUnsigned(in), readUnsigned(in), readUnsigned(in), readReadiness(in));
      case APPEND_REJECTED -> new AppendRejected(term, readUnsigned(in), readPosition(in));
      case INSTALL_SNAPSHOT ->
          new InstallSnapshot(
              term,
              new LogStart(
                  readUnsigned(in),
                  Configuration.readFrom(in),
                  new Snapshot(readUnsigned(in), in.readSizedBytes())));
      case VOTE_REQUEST -> new VoteRequest(term, in.readBoolean(), readPosition(in));
      case VOTE_RESPONSE ->
          new VoteResponse(
              term,
              readUnsigned(in),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean());
      case TIMEOUT_NOW -> new TimeoutNow(term, readReadiness(in));
      case RECOVERY_REQUEST ->
          new RecoveryRequest(term, in.readLong(), in.readBoolean(), readUnsigned(in));
      case RECOVERY_RESPONSE ->
          new RecoveryResponse(
              term,
              in.readLong(),
              readPosition(in),
              in.readBoolean(),
              Configuration.readFrom(in),
              Configuration.readFrom(in),
              Configuration.readNodeIds(in),
              in.readVarLong(),
              Incarnations.readFrom(in),
              in.readBoolean(),
              in.readBoolean());
      default -> throw new MalformedDataException("unknown Raft message type=" + type);
    };
  }

  private static List<Entry> readEntries(ByteReader in, CompressedPayload.@Nullable Codec codec) {
    int count = in.readCount();
    List<Entry> entries = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      entries.add(readEntry(in, codec));
    }
    return entries;
  }

  private static Entry readEntry(ByteReader in, CompressedPayload.@Nullable Codec codec) {
    long term = readUnsigned(in);
    int type = in.readByte();
    if (type == COMPRESSED_COMMAND && codec != null) {
      int length = in.readVarInt();
      var compressed = new CompressedPayload(codec, in.getArray(), in.skip(length), length);
      return new Entry(term, Entry.COMMAND, compressed.decode(), compressed);
    }
    if (type != Entry.CONFIGURATION && type != Entry.COMMAND && type != Entry.NO_OP) {
      throw new MalformedDataException("unknown entry type=" + type);
    }
    return new Entry(term, (byte) type, in.readSizedBytes());
  }

  private static Readiness readReadiness(ByteReader in) {
    int code = in.readByte();
    if (code < 0 || code >= READINESS_BY_CODE.size()) {
      throw new MalformedDataException("unknown readiness=" + code);
    }
    return READINESS_BY_CODE.get(code);
  }

  private static void writeHeader(ByteWriter out, int type, Message message) {
    out.writeByte(type);
    out.writeVarLong(message.term());
  }

  private static void writePosition(ByteWriter out, TermAndIndex position) {
    out.writeVarLong(position.term());
    out.writeVarLong(position.index());
  }

  private static TermAndIndex readPosition(ByteReader in) {
    return new TermAndIndex(readUnsigned(in), readUnsigned(in));
  }

  private static long readUnsigned(ByteReader in) {
    long value = in.readVarLong();
    if (value < 0) {
      throw new MalformedDataException("term or index=" + value + " is negative");
    }
    return value;
  }
}
