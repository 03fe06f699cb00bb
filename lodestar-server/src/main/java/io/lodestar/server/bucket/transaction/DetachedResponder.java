package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.server.bucket.request.Responder;

/** Answers a request batch whose credit is already free. */
record DetachedResponder(Responder client, Runnable onFinished) implements Responder {
  @Override
  public ByteWriter getFrame() {
    return client.getFrame();
  }

  @Override
  public ByteWriter getResultFrame() {
    return client.getResultFrame();
  }

  @Override
  public void finishBatch(WriteRequestBatch batch) {
    onFinished.run();
  }

  @Override
  public void finishLookup(long groupId, int cost) {
    client.finishLookup(groupId, cost);
  }

  @Override
  public boolean isLowPriority() {
    return client.isLowPriority();
  }

  @Override
  public boolean isCongested() {
    return client.isCongested();
  }

  @Override
  public void runWhenDrained(Runnable task, Runnable onTimeout) {
    client.runWhenDrained(task, onTimeout);
  }
}
