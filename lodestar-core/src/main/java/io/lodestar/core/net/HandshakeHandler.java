package io.lodestar.core.net;

import io.lodestar.core.bytes.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Waits for the other side's {@link Hello}, and then leaves the pipeline. */
abstract class HandshakeHandler extends ChannelInboundHandlerAdapter {
  private static final int TIMEOUT_SECONDS = 10;

  private final FrameDecoder decoder = FrameDecoder.forHandshake();
  private @Nullable ScheduledFuture<?> timer;
  private boolean finished;

  /** Continues after the hello. {@code remainder} holds the bytes that followed it. */
  abstract void handleHello(Channel channel, Hello hello, ByteBuf remainder) throws CloseNotice;

  abstract void handleFailure(Channel channel, Throwable cause);

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    Runnable expire =
        () -> fail(context, new IOException("no handshake within " + TIMEOUT_SECONDS + " s"));
    timer = context.executor().schedule(expire, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      byte[] frame = finished ? null : decoder.decode(input);
      if (frame != null) {
        handleHello(context.channel(), Hello.decode(frame), input);
        finished = true;
        context.pipeline().remove(this);
      }
    } catch (CloseNotice | DamagedFrameException | MalformedDataException e) {
      fail(context, e);
    } finally {
      input.release();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    fail(context, new IOException("the connection closed during the handshake"));
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(context, cause);
  }

  private void fail(ChannelHandlerContext context, Throwable cause) {
    if (!finished) {
      finished = true;
      handleFailure(context.channel(), cause);
    }
  }
}
