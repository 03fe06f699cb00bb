package io.lodestar.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/**
 * Reports an estimate of the memory that one connection's request lines, headers and trailers take.
 * Netty limits only the length of each, and a caller needs no credentials to send them.
 */
final class MeteredRequestDecoder extends HttpRequestDecoder {
  /** The input buffer and the line buffer grow by doubling, and the latter never shrinks. */
  private static final int BUFFER_BYTES_PER_BYTE = 3;

  /** The text, its parsed form, its decoded form, and an error message that quotes it. */
  private static final int HEAD_BYTES_PER_BYTE = 4;

  private static final int BYTES_PER_FIELD = 160;
  private static final int BYTES_PER_REQUEST = 512;

  /**
   * Netty copies a header's value for each of its continuation lines, which HTTP has deprecated.
   */
  private static final int MAX_FOLDED_LINE_COUNT = 100;

  private final LongConsumer memoryListener;

  /** The charge of each request that is decoded, but not served yet. */
  private final Queue<Long> completeRequestBytes = new ConcurrentLinkedQueue<>();

  private long currentRequestBytes;
  private int longestLineBytes;
  private int foldedLineCount;

  /** The size of the objects that the current call of {@link #decode} has created for a head. */
  private long newObjectBytes;

  /** Whether the text that is being decoded is kept, unlike a body and the sizes of its chunks. */
  private boolean isInHead;

  /** {@code memoryListener} receives each increase or decrease in bytes, on any thread. */
  MeteredRequestDecoder(HttpDecoderConfig config, LongConsumer memoryListener) {
    super(config);
    this.memoryListener = memoryListener;
  }

  /** Releases the oldest request, which was read to its end. May be called on any thread. */
  void releaseRequest() {
    memoryListener.accept(-completeRequestBytes.remove());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    int availableBytes = input.readableBytes();
    newObjectBytes = 0;
    super.decode(context, input, messages);
    int consumedBytes = availableBytes - input.readableBytes();
    long addedBytes = isInHead ? newObjectBytes + (long) HEAD_BYTES_PER_BYTE * consumedBytes : 0;
    currentRequestBytes += addedBytes;
    if (messages.isEmpty() && consumedBytes == 0 && availableBytes > longestLineBytes) {
      addedBytes += (long) BUFFER_BYTES_PER_BYTE * (availableBytes - longestLineBytes);
      longestLineBytes = availableBytes;
    }
    if (isInHead) {
      countFoldedLines(input, input.readerIndex() - consumedBytes);
    }
    isInHead &= messages.isEmpty();
    if (!messages.isEmpty() && messages.getLast() instanceof LastHttpContent) {
      completeRequestBytes.add(currentRequestBytes);
      currentRequestBytes = 0;
      foldedLineCount = 0;
    }
    if (addedBytes > 0) {
      memoryListener.accept(addedBytes);
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    isInHead = true;
    newObjectBytes += BYTES_PER_REQUEST;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    isInHead = true;
    newObjectBytes += BYTES_PER_FIELD;
    return super.splitHeaderName(line, start, length);
  }

  /** Inspects the whole lines that were just consumed. An exception closes the connection. */
  private void countFoldedLines(ByteBuf input, int startIndex) {
    int endIndex = input.readerIndex();
    for (int index = startIndex; index < endIndex; ) {
      byte first = input.getByte(index);
      if ((first == ' ' || first == '\t') && ++foldedLineCount > MAX_FOLDED_LINE_COUNT) {
        throw new DecoderException(
            "a request has more than " + MAX_FOLDED_LINE_COUNT + " folded lines");
      }
      int lineEnd = input.indexOf(index, endIndex, (byte) '\n');
      index = lineEnd < 0 ? endIndex : lineEnd + 1;
    }
  }
}
