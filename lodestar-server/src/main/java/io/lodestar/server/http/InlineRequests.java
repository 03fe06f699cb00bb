package io.lodestar.server.http;

import io.lodestar.core.rpc.Json;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Offers a request of an idle connection to an {@link InlineHandler}. Whenever anything unusual
 * happens before the response, such as a pipelined request or the end of the input, it drops that
 * attempt and passes the request on to the connection's thread. On the event loop only.
 */
final class InlineRequests extends ChannelInboundHandlerAdapter {
  private static final int MAX_BODY_BYTES = 2048;

  /** Finds the {@link InlineHandler} of a request. */
  interface Router {
    /** May also accept a target that has no such handler. */
    boolean isCandidate(String target);

    /** Checks the request as for any handler, and calls {@link InlineHandler#handle}. */
    CompletableFuture<byte[]> handleInline(HttpExchange exchange, byte[] body);
  }

  private final HttpConnection connection;
  private final MeteredRequestDecoder decoder;
  private final RequestDrainer drainer;
  private final Router router;

  /** The head of the current request, and its body once that has arrived. */
  private final List<Object> heldMessages = new ArrayList<>(2);

  private @Nullable HttpExchange exchange;

  InlineRequests(
      HttpConnection connection,
      MeteredRequestDecoder decoder,
      RequestDrainer drainer,
      Router router) {
    this.connection = connection;
    this.decoder = decoder;
    this.drainer = drainer;
    this.router = router;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (heldMessages.isEmpty()
        && message instanceof HttpRequest head
        && isCandidate(head)
        && context.channel().isWritable()
        && connection.tryRestartIdleWait()) {
      heldMessages.add(head);
      exchange = HttpExchange.startRequest(connection, head, drainer);
    } else if (exchange != null
        && heldMessages.size() == 1
        && message instanceof LastHttpContent body
        && body.decoderResult().isSuccess()) {
      heldMessages.add(body);
      startHandler(context, exchange, ByteBufUtil.getBytes(body.content()));
    } else {
      passOnRequest(context);
      context.fireChannelRead(message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      passOnRequest(context);
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    passOnRequest(context);
    context.fireChannelInactive();
  }

  private boolean isCandidate(HttpRequest head) {
    return head.decoderResult().isSuccess()
        && head.method().equals(HttpMethod.POST)
        && router.isCandidate(head.uri())
        && HttpUtil.isKeepAlive(head)
        && !head.headers().contains(HttpHeaderNames.EXPECT)
        && HttpUtil.getContentLength(head, Long.MAX_VALUE) <= MAX_BODY_BYTES;
  }

  private void startHandler(ChannelHandlerContext context, HttpExchange started, byte[] body) {
    connection.endIdleWait();
    try {
      var unused =
          router
              .handleInline(started, body)
              .whenCompleteAsync(
                  (response, failure) -> {
                    if (started.equals(exchange)) {
                      finishRequest(context, started, response, failure);
                    }
                  },
                  context.executor());
    } catch (RuntimeException e) {
      passOnRequest(context);
    }
  }

  private void finishRequest(
      ChannelHandlerContext context,
      HttpExchange finished,
      byte[] body,
      @Nullable Throwable failure) {
    if (failure != null && !(failure instanceof HttpException)) {
      passOnRequest(context);
      return;
    }
    finished.setResponseHeader("Content-Type", "application/json");
    var response =
        failure instanceof HttpException error
            ? finished.createResponse(error.getStatus(), Json.encode(error.describe()))
            : finished.createResponse(200, body);
    exchange = null;
    heldMessages.forEach(ReferenceCountUtil::release);
    heldMessages.clear();
    decoder.releaseRequest();
    boolean unused = connection.tryRestartIdleWait();
    var _ =
        context
            .writeAndFlush(response)
            .addListener(
                write -> {
                  finished.close();
                  if (!write.isSuccess() || !finished.keepsAlive()) {
                    connection.close();
                  }
                });
  }

  private void passOnRequest(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.close();
      exchange = null;
      heldMessages.forEach(context::fireChannelRead);
      heldMessages.clear();
    }
  }
}
