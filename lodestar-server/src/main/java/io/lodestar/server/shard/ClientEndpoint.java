package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.replication.ReplicaHost;
import java.util.List;

/**
 * A shard's state for the requests of one connection: write credit, waiting writes and responses.
 */
public final class ClientEndpoint implements Responder {
  private final RequestDispatcher dispatcher;
  private final ClientChannel channel;
  private final Admission admission;
  private final ResponseBuffer responses;
  private final CreditPool.Account writeCredit;
  private final WriteScheduler.Source writes;

  ClientEndpoint(
      EventLoop loop,
      ReplicaHost host,
      ClientChannel channel,
      MemoryAccount responseMemory,
      Admission admission,
      RequestDispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.channel = channel;
    this.admission = admission;
    responses = new ResponseBuffer(loop, host, channel, responseMemory, this::writeAnnouncement);
    writeCredit =
        admission.writeCredit().openAccount(responses::requestFlush, channel::findWriteLimiter);
    writes = admission.scheduler().openSource(batches -> dispatcher.submitBatches(this, batches));
  }

  /** Handles a frame that is not a lookup's, or throws {@link MalformedDataException}. */
  public void onFrame(byte[] frame, long arrivalNanos) {
    switch (frame[0]) {
      case FrameType.PING -> answerPing();
      case FrameType.WRITE -> dispatcher.dispatchWrites(this, frame, arrivalNanos);
      case FrameType.CREDIT_REQUEST -> writeCredit.requestCredit(CreditRequest.read(frame));
      default -> throw new MalformedDataException("unknown frame type " + (frame[0] & 0xff));
    }
  }

  /** Takes lookups whose credit the network thread has charged. */
  public void onLookups(List<LookupRequest> requests) {
    requests.forEach(request -> dispatcher.submitLookup(this, request));
  }

  Caller getCaller() {
    return channel.getCaller();
  }

  /** Sends credit in advance, so that the first requests of a connection wait for none. */
  private void answerPing() {
    if (channel.isWritable()) {
      writeCredit.offerAdvance();
      responses.flush();
      channel.send(new byte[] {FrameType.PONG}, 0);
    }
  }

  CreditPool.Account getWriteCredit() {
    return writeCredit;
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

  public void onWritable() {
    responses.onWritable();
  }

  public void onClose() {
    writeCredit.close();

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
    channel.releaseLookup(groupId, cost);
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

  private void writeAnnouncement(ByteWriter frame) {
    writeCredit.writeAnnouncement(frame);
  }
}
