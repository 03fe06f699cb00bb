package io.lodestar.core.runtime;

import static com.google.common.base.Preconditions.checkState;

/** The {@link SharedFrame} of a transport without sockets. */
public final class HeapFrame implements SharedFrame {
  private final byte[] body;
  private final Runnable closeListener;
  private boolean closed;

  public HeapFrame(byte[] body, Runnable closeListener) {
    this.body = body;
    this.closeListener = closeListener;
  }

  byte[] getBody() {
    checkState(!closed, "a shared frame was sent after it was closed");
    return body;
  }

  @Override
  public int getLength() {
    return body.length;
  }

  @Override
  public void close() {
    checkState(!closed, "a shared frame was closed twice");
    closed = true;
    closeListener.run();
  }
}
