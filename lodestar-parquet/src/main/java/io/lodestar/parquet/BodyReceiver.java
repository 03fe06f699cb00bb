package io.lodestar.parquet;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Flow;

/** Copies the body of an HTTP response into a part of an array, and drops what does not fit. */
final class BodyReceiver implements Flow.Subscriber<List<ByteBuffer>> {
  private final byte[] array;
  private final int offset;
  private final int expectedLength;
  private long receivedLength;
  private long lastProgressNanos = System.nanoTime();
  private boolean closed;

  BodyReceiver(byte[] array, int offset, int expectedLength) {
    this.array = array;
    this.offset = offset;
    this.expectedLength = expectedLength;
  }

  int getExpectedLength() {
    return expectedLength;
  }

  synchronized long getReceivedLength() {
    return receivedLength;
  }

  /** Returns the time since the last expected byte arrived, or since the request began. */
  synchronized long getIdleNanos() {
    return System.nanoTime() - lastProgressNanos;
  }

  /** Afterwards the array is no longer written, so it can be reused. */
  synchronized void close() {
    closed = true;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public synchronized void onNext(List<ByteBuffer> buffers) {
    for (ByteBuffer buffer : buffers) {
      int length = buffer.remaining();
      if (!closed && receivedLength < expectedLength) {
        int count = Math.min(length, expectedLength - (int) receivedLength);
        buffer.get(array, offset + (int) receivedLength, count);
        lastProgressNanos = System.nanoTime();
      }
      receivedLength += length;
    }
  }

  /** The response's future reports the failure. */
  @Override
  public void onError(Throwable cause) {}

  @Override
  public void onComplete() {}
}
