package io.lodestar.server.http;

import static io.lodestar.server.http.BacklogTracker.MAX_SEND_BUFFER_BYTES;
import static io.lodestar.server.http.BacklogTracker.MIN_REFILL_NANOS;
import static io.lodestar.server.http.HttpListener.MAX_READ_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.server.http.ArrivalClock.Mark;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTrackerTest {
  private static final int RECEIVE_BUFFER_BYTES = 1 << 20;
  private static final Mark AFTER_STALL = new Mark(60 * MIN_REFILL_NANOS, 50 * MIN_REFILL_NANOS);

  private final List<Mark> marks = new ArrayList<>();
  private Mark now = AFTER_STALL;
  private int markCountAtLastRead;
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new BacklogTracker(() -> now, () -> RECEIVE_BUFFER_BYTES, marks::add, (_, _) -> {}),
          new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
              markCountAtLastRead = marks.size();
              ReferenceCountUtil.release(message);
            }
          });

  @Test
  void secondShortReadValidatesTheMarkOfTheFirstForLaterReads() {
    readBytes(100, 2048);
    advanceTime(MIN_REFILL_NANOS - 1);
    readBytes(100, 2048);
    advanceTime(1);
    readBytes(2048, 2048);
    assertThat(marks).isEmpty();

    readBytes(100, 2048);

    assertThat(marks).containsExactly(AFTER_STALL);
    assertThat(markCountAtLastRead).isZero();
  }

  @Test
  void shortReadsBetweenFullOnesValidateNoMark() {
    for (int round = 0; round < 10; round++) {
      readBytes(100, MAX_READ_BYTES);
      advanceTime(MIN_REFILL_NANOS);
      readBytes(MAX_READ_BYTES, MAX_READ_BYTES);
    }

    assertThat(marks).isEmpty();
  }

  @Test
  void markOfFullSocketBecomesValidAfterTheContentOfBothBuffers() {
    long bufferedReadCount = (2 * RECEIVE_BUFFER_BYTES + MAX_SEND_BUFFER_BYTES) / MAX_READ_BYTES;
    for (int index = 0; index < bufferedReadCount; index++) {
      readBytes(MAX_READ_BYTES, MAX_READ_BYTES);
      advanceTime(MIN_REFILL_NANOS);
    }
    assertThat(marks).isEmpty();

    readBytes(MAX_READ_BYTES, MAX_READ_BYTES);

    assertThat(marks).containsExactly(AFTER_STALL);
    assertThat(markCountAtLastRead).isZero();
  }

  private void advanceTime(long nanos) {
    now = new Mark(now.nanos() + nanos, now.stallNanos());
  }

  private void readBytes(int byteCount, int capacity) {
    var unused = channel.writeInbound(Unpooled.buffer(capacity).writerIndex(byteCount));
  }
}
