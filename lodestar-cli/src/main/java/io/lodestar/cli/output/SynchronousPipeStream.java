package io.lodestar.cli.output;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Output into a pipe, whose {@link #flush} returns only once the consumer has read every line.
 *
 * <p>An empty pipe does not prove that: {@code head -1} reads a whole buffer and discards the rest.
 * So the last byte is written only after the pipe has drained. A consumer that reads it has
 * finished the complete lines of its earlier reads, and has asked for the last one.
 */
final class SynchronousPipeStream extends OutputStream {
  private static final int NO_BYTE = -1;
  private static final long MIN_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(20);
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final OutputStream out;
  private final OutputPipe pipe;
  private int withheldByte = NO_BYTE;

  private SynchronousPipeStream(OutputStream out, OutputPipe pipe) {
    this.out = out;
    this.pipe = pipe;
  }

  static OutputStream wrapIfPipe(OutputStream out) {
    OutputPipe pipe = OutputPipe.find(out);
    return pipe == null ? out : new SynchronousPipeStream(out, pipe);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0) {
      writeWithheldByte();
      out.write(bytes, offset, length - 1);
      withheldByte = Byte.toUnsignedInt(bytes[offset + length - 1]);
    }
  }

  @Override
  public void flush() throws IOException {
    waitUntilDrained();
    writeWithheldByte();
    waitUntilDrained();
  }

  private void writeWithheldByte() throws IOException {
    if (withheldByte != NO_BYTE) {
      out.write(withheldByte);
      withheldByte = NO_BYTE;
    }
  }

  private void waitUntilDrained() throws IOException {
    for (long delayNanos = MIN_POLL_NANOS;
        !pipe.isDrained();
        delayNanos = Math.min(2 * delayNanos, MAX_POLL_NANOS)) {
      LockSupport.parkNanos(delayNanos);
    }
  }
}
