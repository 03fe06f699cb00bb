package io.lodestar.server.replication;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.raft.Configuration;
import io.lodestar.raft.HardState;
import io.lodestar.raft.Incarnations;
import io.lodestar.raft.LogStart;
import io.lodestar.raft.Snapshot;
import org.jspecify.annotations.Nullable;

/** The encodings of the two opaque values that the WAL keeps for a group. */
final class GroupStateCodec {
  private static final int VERSION = 3;
  private static final int REPLICA = 0;
  private static final int TOMBSTONE = 1;

  /** What a removed replica still tells recovering ones. */
  record Tombstone(long term, Configuration committed, Configuration latest) {}

  private GroupStateCodec() {}

  static byte[] encodeHardState(HardState state) {
    ByteWriter out = startValue();
    out.writeByte(REPLICA);
    out.writeVarLong(state.term());
    out.writeInt(state.votedFor());
    out.writeBoolean(state.recovering());
    out.writeBoolean(state.dataLost());
    out.writeVarLong(state.commitIndex());
    out.writeBoolean(state.unproven());
    state.incarnations().writeTo(out);
    out.writeBoolean(state.awaitsHistory());
    return out.toByteArray();
  }

  /** Decodes a hard state that is not a tombstone. */
  static HardState decodeHardState(byte[] value) {
    if (value.length == 0) {
      return HardState.INITIAL;
    }
    ByteReader in = openValue(value);
    checkState(in.readByte() == REPLICA, "the hard state is a tombstone");
    long term = in.readVarLong();
    int votedFor = in.readInt();
    boolean recovering = in.readBoolean();
    boolean dataLost = in.readBoolean();
    long commitIndex = in.readVarLong();
    // Version 1 lacks the flag. A stored commit index tells a rebooted replica from a new one.
    boolean unproven =
        value[0] == 1 ? recovering && !dataLost && commitIndex > 0 : in.readBoolean();
    Incarnations incarnations = value[0] < 3 ? Incarnations.NONE : Incarnations.readFrom(in);
    boolean awaitsHistory = value[0] >= 3 && in.readBoolean();
    return new HardState(
        term, votedFor, recovering, dataLost, unproven, commitIndex, incarnations, awaitsHistory);
  }

  static byte[] encodeTombstone(Tombstone tombstone) {
    ByteWriter out = startValue();
    out.writeByte(TOMBSTONE);
    out.writeVarLong(tombstone.term());
    tombstone.committed().writeTo(out);
    tombstone.latest().writeTo(out);
    return out.toByteArray();
  }

  /** Returns the tombstone in a hard state, or null if it belongs to a replica. */
  static @Nullable Tombstone decodeTombstone(byte[] value) {
    if (value.length == 0) {
      return null;
    }
    ByteReader in = openValue(value);
    return in.readByte() == TOMBSTONE
        ? new Tombstone(in.readVarLong(), Configuration.readFrom(in), Configuration.readFrom(in))
        : null;
  }

  static byte[] encodeLogStart(LogStart start) {
    ByteWriter out = startValue();
    start.configuration().writeTo(out);
    out.writeBytes(start.snapshot().payload());
    return out.toByteArray();
  }

  static LogStart decodeLogStart(long index, long term, byte[] value) {
    if (value.length == 0) {
      return new LogStart(term, Configuration.UNKNOWN, new Snapshot(index, value));
    }
    ByteReader in = openValue(value);
    return new LogStart(
        term, Configuration.readFrom(in), new Snapshot(index, in.readBytes(in.getRemaining())));
  }

  private static ByteWriter startValue() {
    var out = new ByteWriter();
    out.writeByte(VERSION);
    return out;
  }

  private static ByteReader openValue(byte[] value) {
    var in = new ByteReader(value);
    int version = in.readByte();
    checkState(
        version >= 1 && version <= VERSION,
        "stored Raft state has version=%s, expected 1 to %s",
        version,
        VERSION);
    return in;
  }
}
