package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.LookupRequests;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.Responder;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.storage.wal.Wal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decodes write and lookup frames, checks permissions and shard-wide limits, and passes each
 * request to its bucket.
 */
final class RequestDispatcher {
  private static final long MAX_BACKLOG_BYTES = 64 << 20;
  private static final String UNKNOWN_BUCKET_MESSAGE = "this shard has no replica of the bucket";

  private final LongFunction<@Nullable Bucket> buckets;
  private final Wal wal;
  private final ReplicaHost host;
  private final ByteReader input = new ByteReader();
  private final WriteBacklog backlog;
  private long overloadRefusalCount;

  RequestDispatcher(
      WriteBacklog backlog, LongFunction<@Nullable Bucket> buckets, Wal wal, ReplicaHost host) {
    this.backlog = backlog;
    this.buckets = buckets;
    this.wal = wal;
    this.host = host;
  }

  long getOverloadRefusalCount() {
    return overloadRefusalCount;
  }

  void dispatchWrites(Caller caller, Responder responder, byte[] frame) {
    // The whole frame is decoded first, so a malformed one has no effect.
    List<WriteRun> runs = new ArrayList<>();
    input.wrap(frame, 1, frame.length - 1);
    while (input.hasRemaining()) {
      runs.add(WriteRun.read(input));
    }
    backlog.addFrame(frame.length, () -> submitRuns(caller, responder, runs));
  }

  private void submitRuns(Caller caller, Responder responder, List<WriteRun> runs) {
    @Nullable Bucket[] targets = new Bucket[runs.size()];
    Arrays.setAll(targets, index -> buckets.apply(runs.get(index).groupId()));
    // Cache misses overlap only within a short loop.
    for (int index = 0; index < targets.length; index++) {
      Bucket bucket = targets[index];
      if (bucket != null) {
        bucket.announceSession(runs.get(index));
      }
    }
    for (int index = 0; index < targets.length; index++) {
      Bucket bucket = targets[index];
      if (bucket != null) {
        bucket.announceWrites(runs.get(index));
      }
    }
    String overload = describeOverload();
    for (int index = 0; index < targets.length; index++) {
      WriteRun run = runs.get(index);
      Bucket bucket = targets[index];
      if (bucket == null) {
        Responses.writeWriteRefusal(
            responder.getFrame(), run, Refusal.UNKNOWN_BUCKET, 0, UNKNOWN_BUCKET_MESSAGE);
      } else if (!caller.hasPermission(Permission.WRITE, bucket.getTable().name())) {
        Responses.writeWriteRefusal(
            responder.getFrame(),
            run,
            Refusal.PERMISSION_DENIED,
            0,
            caller.formatDenial(Permission.WRITE, bucket.getTable().name()));
      } else if (overload != null && bucket.isLeader()) {
        overloadRefusalCount++;
        Responses.writeWriteRefusal(responder.getFrame(), run, Refusal.OVERLOADED, 0, overload);
      } else {
        bucket.submitWrites(responder, run);
      }
    }
  }

  void dispatchLookups(Caller caller, Responder responder, byte[] frame) {
    input.wrap(frame, 1, frame.length - 1);
    while (input.hasRemaining()) {
      int kind = input.readByte();
      if (kind != LookupRequests.KEY && kind != LookupRequests.PREFIX) {
        throw new MalformedDataException("unknown lookup kind " + kind);
      }
      long tag = input.readVarLong();
      Bucket bucket = buckets.apply(input.readVarLong());
      int schemaId = input.readVarInt();
      byte[] key = input.readSizedBytes();
      byte[] afterKey = kind == LookupRequests.PREFIX ? input.readSizedBytes() : null;
      if (bucket == null) {
        Responses.writeLookupRefusal(
            responder.getFrame(), tag, Refusal.UNKNOWN_BUCKET, 0, UNKNOWN_BUCKET_MESSAGE);
      } else if (!caller.hasPermission(Permission.READ, bucket.getTable().name())) {
        Responses.writeLookupRefusal(
            responder.getFrame(),
            tag,
            Refusal.PERMISSION_DENIED,
            0,
            caller.formatDenial(Permission.READ, bucket.getTable().name()));
      } else if (schemaId != bucket.getTable().schema().getId()) {
        refuseSchema(responder, tag, bucket.getTable().schema(), schemaId);
      } else {
        bucket.submitLookup(responder, tag, key, afterKey);
      }
    }
  }

  /**
   * An old row does not reveal an added column, and the client must not need the controller for it.
   */
  private static void refuseSchema(Responder responder, long tag, Schema schema, int schemaId) {
    if (!schema.hasPrefix(schemaId)) {
      Responses.writeLookupRefusal(
          responder.getFrame(), tag, Refusal.SCHEMA_MISMATCH, schema.getId(), "");
      return;
    }
    int knownColumnCount = Schema.extractColumnCount(schemaId);
    String definitions =
        schema.getColumns().stream()
            .skip(knownColumnCount)
            .map(Column::toString)
            .collect(Collectors.joining(", "));
    Responses.writeLookupRefusal(
        responder.getFrame(), tag, Refusal.SCHEMA_OUTDATED, knownColumnCount, definitions);
  }

  private @Nullable String describeOverload() {
    if (wal.isFull()) {
      return "the write-ahead log has reached wal.max-size, or its disk is full";
    }
    return host.getBacklogBytes() > MAX_BACKLOG_BYTES ? "replication or the index is behind" : null;
  }
}
