package io.lodestar.core.runtime;

/** A connection that is always writable and drops its frames. Tests override what they observe. */
public class DiscardingConnection implements Connection {
  @Override
  public void send(byte[] frame, int offset, int length) {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void setReading(boolean reading) {}

  @Override
  public void close() {}

  @Override
  public long getReceivedByteCount() {
    return 0;
  }
}
