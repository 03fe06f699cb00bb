package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.replication.ReplicaHost;
import java.util.List;
import java.util.function.BiConsumer;

/** A shard's state for the requests of one connection: credit, waiting writes and responses. */
final class ClientEndpoint implements Responder {
  private final Caller caller;
  private final Admission admission;
  private final ResponseBuffer responses;
  private final CreditPool.Account writeCredit;
  private final CreditPool.Account lookupCredit;
  private final WriteScheduler.Source writes;

  ClientEndpoint(
      EventLoop loop,
      ReplicaHost host,
      Connection connection,
      MemoryAccount responseMemory,
      Admission admission,
      BiConsumer<ClientEndpoint, List<WriteRequestBatch>> evaluator) {
    this.admission = admission;
    caller = connection.getCaller();
    responses =
        new ResponseBuffer(loop, host, connection, responseMemory, this::writeAnnouncements);
    writeCredit = admission.writeCredit().openAccount(responses::requestFlush);
    lookupCredit = admission.lookupCredit().openAccount(responses::requestFlush);
    writes = admission.scheduler().openSource(batches -> evaluator.accept(this, batches));
  }

  Caller getCaller() {
    return caller;
  }

  /** Sends credit in advance, so that the first requests of a connection wait for none. */
  void offerCredit() {
    writeCredit.offerAdvance();
    lookupCredit.offerAdvance();
    responses.flush();
  }

  void requestCredit(CreditRequest request) {
    getAccount(request.kind()).requestCredit(request);
  }

  boolean tryCharge(RequestKind kind, long groupId, int cost) {
    return getAccount(kind).tryCharge(groupId, cost);
  }

  String describeCreditLimit(RequestKind kind) {
    return getAccount(kind).describeLimit();
  }

  /** Queues request batches that have been charged for their evaluation. */
  void scheduleBatches(List<WriteRequestBatch> batches) {
    int cost = 0;
    for (WriteRequestBatch batch : batches) {
      cost += batch.getCost();
    }
    writes.addFrame(batches, cost);
  }

  void addSendListener(ResponseBuffer.SendListener listener) {
    responses.addSendListener(listener);
  }

  void recordLookups(long nowNanos) {
    admission.scheduler().recordRequest(nowNanos);
  }

  void onWritable() {
    responses.onWritable();
  }

  void onClose() {
    writeCredit.close();
    lookupCredit.close();
    responses.onClose();
  }

  @Override
  public ByteWriter getFrame() {
    return responses.getFrame();
  }

  @Override
  public ByteWriter getResultFrame() {
    return responses.getResultFrame(writes.getQueueingNanos());
  }

  @Override
  public void finishBatch(WriteRequestBatch batch) {
    admission.writeCredit().release(batch.groupId(), batch.getCost());
    writes.finishBatch(batch);
  }

  @Override
  public void finishLookup(long groupId, int cost) {
    admission.lookupCredit().release(groupId, cost);
  }

  @Override
  public boolean isLowPriority() {
    return admission.priority() == Priority.LOW;
  }

  @Override
  public boolean isCongested() {
    return responses.isCongested();
  }

  @Override
  public void runWhenDrained(Runnable task, Runnable onTimeout) {
    responses.runWhenDrained(task, onTimeout);
  }

  private CreditPool.Account getAccount(RequestKind kind) {
    return kind == RequestKind.WRITE ? writeCredit : lookupCredit;
  }

  private void writeAnnouncements(ByteWriter frame) {
    writeCredit.writeAnnouncement(frame);
    lookupCredit.writeAnnouncement(frame);
  }
}
