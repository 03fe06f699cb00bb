package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.storage.wal.Wal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Decodes write frames, checks permissions and credit, and passes each request to its bucket. */
final class RequestDispatcher {
  private static final String UNKNOWN_BUCKET_MESSAGE = "this shard has no replica of the bucket";

  private final LongFunction<@Nullable Bucket> buckets;
  private final Wal wal;
  private final ReplicaHost host;
  private final ByteReader input = new ByteReader();
  private final EventLoop loop;
  private final Admission normalAdmission;
  private final Admission lowAdmission;
  private final MemoryAccount responseMemory;
  private final MemorySampler memorySampler;
  private final RequestTracer writeTracer;
  private final RequestTracer lookupTracer;
  private final LongAdder overloadRefusalCount = new LongAdder();

  RequestDispatcher(
      EventLoop loop,
      MemoryBudget memory,
      int shardCount,
      MemorySampler memorySampler,
      LongFunction<@Nullable Bucket> buckets,
      Wal wal,
      ReplicaHost host,
      RequestTracer writeTracer,
      RequestTracer lookupTracer) {
    this.writeTracer = writeTracer;
    this.lookupTracer = lookupTracer;
    this.loop = loop;
    this.memorySampler = memorySampler;
    responseMemory = memory.openAccount(MemoryPool.RESPONSE_BUFFERS, shardCount);
    var scheduler =
        new WriteScheduler(
            loop, host.getAdmissionSteps(), host::getBacklogBytes, host::getRoundTripNanos);
    normalAdmission = Admission.create(loop, Priority.NORMAL, memory, shardCount, scheduler);
    lowAdmission =
        Admission.create(
            loop,
            Priority.LOW,
            memory,
            shardCount,
            scheduler.createLowPriorityScheduler(host.getAdmissionSteps()));
    this.buckets = buckets;
    this.wal = wal;
    this.host = host;
  }

  LongAdder getOverloadRefusalCount() {
    return overloadRefusalCount;
  }

  long getUsedBytes() {
    return normalAdmission.writeCredit().getUsedBytes() + lowAdmission.writeCredit().getUsedBytes();
  }

  ClientEndpoint openEndpoint(ClientChannel channel, Priority priority) {
    return new ClientEndpoint(
        loop,
        host,
        channel,
        responseMemory,
        priority == Priority.LOW ? lowAdmission : normalAdmission,
        this);
  }

  void dispatchWrites(ClientEndpoint client, byte[] frame, long arrivalNanos) {
    // The whole frame is decoded first, so a malformed one has no effect.
    List<WriteRequestBatch> batches = new ArrayList<>();
    input.wrap(frame, 1, frame.length - 1);
    while (input.hasRemaining()) {
      batches.add(WriteRequestBatch.read(input, client.getCaller(), arrivalNanos));
    }
    input.clear();
    batches.removeIf(batch -> !chargeOrRefuse(client, batch));
    if (!batches.isEmpty()) {
      client.scheduleBatches(batches);
    }
  }

  private boolean chargeOrRefuse(ClientEndpoint client, WriteRequestBatch batch) {
    if (client.getWriteCredit().tryCharge(batch.groupId(), batch.count(), batch.getCost())) {
      return true;
    }
    overloadRefusalCount.increment();
    Responses.writeWriteRefusal(
        client.getFrame(), batch, Refusal.OVERLOADED, 0, client.getWriteCredit().describeLimit());
    return false;
  }

  boolean refusesWrites() {
    return wal.isFull() || memorySampler.getLogIndexes().isFull();
  }

  void submitBatches(ClientEndpoint client, List<WriteRequestBatch> batches) {
    Caller caller = client.getCaller();
    boolean isWalFull = wal.isFull();
    for (WriteRequestBatch batch : batches) {
      Bucket bucket = buckets.apply(batch.groupId());
      if (bucket == null) {
        client.refuseBatch(batch, Refusal.UNKNOWN_BUCKET, 0, UNKNOWN_BUCKET_MESSAGE);
      } else if (!caller.hasPermission(Permission.WRITE, bucket.getTable().name())) {
        client.refuseBatch(
            batch,
            Refusal.PERMISSION_DENIED,
            0,
            caller.formatDenial(Permission.WRITE, bucket.getTable().name()));
      } else if (bucket.isElecting()) {
        bucket.runAfterElection(() -> submitBatches(client, List.of(batch)));
      } else if (isWalFull && bucket.isLeader()) {
        overloadRefusalCount.increment();
        client.refuseBatch(batch, Refusal.OVERLOADED, 0, wal.describeSpaceLimit());
      } else if (memorySampler.getLogIndexes().isFull() && bucket.isLeader()) {
        overloadRefusalCount.increment();
        client.refuseBatch(
            batch,
            Refusal.OVERLOADED,
            0,
            "the write-ahead log has more entries than memory.budget can index: the index takes %d of at most %d bytes"
                .formatted(
                    memorySampler.getLogIndexes().getUsedBytes(),
                    memorySampler.getLogIndexes().getLimitBytes()));
      } else {
        bucket.submitWrites(
            writeTracer.chooseResponder(client, bucket, batch.tag(), batch.arrivalNanos()), batch);
      }
    }
  }

  /** Notes lookups of normal priority, to which writes of low priority yield. Thread-safe. */
  void recordLookups(long nowNanos) {
    normalAdmission.scheduler().recordRequest(nowNanos);
  }

  void submitLookup(ClientEndpoint client, LookupRequest request) {
    long tag = request.tag();
    long groupId = request.groupId();
    int schemaId = request.schemaId();
    Caller caller = client.getCaller();
    Bucket bucket = buckets.apply(groupId);
    if (bucket == null) {
      Responses.writeLookupRefusal(
          client.getFrame(), tag, Refusal.UNKNOWN_BUCKET, 0, UNKNOWN_BUCKET_MESSAGE);
    } else if (!caller.hasPermission(Permission.READ, bucket.getTable().name())) {
      Responses.writeLookupRefusal(
          client.getFrame(),
          tag,
          Refusal.PERMISSION_DENIED,
          0,
          caller.formatDenial(Permission.READ, bucket.getTable().name()));
    } else if (bucket.isElecting()) {
      bucket.runAfterElection(() -> submitLookup(client, request));
      return;
    } else if (schemaId != bucket.getTable().schema().getId()) {
      refuseSchema(client, tag, bucket.getTable().schema(), schemaId);
    } else {
      bucket.submitLookup(
          lookupTracer.chooseResponder(client, bucket, tag, request.arrivalNanos()), request);
      return;
    }
    client.finishLookup(groupId, request.getCost());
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
    int knownVersion = Schema.extractVersion(schemaId);
    Responses.writeLookupRefusal(
        responder.getFrame(),
        tag,
        Refusal.SCHEMA_OUTDATED,
        knownVersion,
        SchemaChange.formatList(schema.listChanges(knownVersion)));
  }
}
