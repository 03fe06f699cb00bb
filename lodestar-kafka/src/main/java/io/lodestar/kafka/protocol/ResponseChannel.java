package io.lodestar.kafka.protocol;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.network.TransferableChannel;

/** Writes Kafka's responses, which refer to their record batches, to a blocking stream. */
final class ResponseChannel implements TransferableChannel {
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private final OutputStream output;

  private ResponseChannel(OutputStream output) {
    this.output = output;
  }

  /** Each response has its own buffer, so that the many waiting connections hold none. */
  static void sendResponse(Send response, OutputStream socketOutput) throws IOException {
    var buffered =
        new BufferedOutputStream(socketOutput, (int) Math.min(response.size(), MAX_BUFFER_BYTES));
    var channel = new ResponseChannel(buffered);
    while (!response.completed()) {
      response.writeTo(channel);
    }
    buffered.flush();
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    int length = source.remaining();
    output.write(source.array(), source.arrayOffset() + source.position(), length);
    source.position(source.limit());
    return length;
  }

  @Override
  public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
    long byteCount = 0;
    for (int index = offset; index < offset + length; index++) {
      byteCount += write(sources[index]);
    }
    return byteCount;
  }

  @Override
  public long write(ByteBuffer[] sources) throws IOException {
    return write(sources, 0, sources.length);
  }

  @Override
  public long transferFrom(FileChannel file, long position, long count) {
    throw new UnsupportedOperationException("responses hold no files");
  }

  @Override
  public boolean hasPendingWrites() {
    return false;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
