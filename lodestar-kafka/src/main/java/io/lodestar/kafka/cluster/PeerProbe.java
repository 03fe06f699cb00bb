package io.lodestar.kafka.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.core.runtime.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether another gateway is live, by asking for its metadata again and again. One that
 * cannot reach the cluster names no controller. The responses also carry the {@link TermExchange}.
 */
public final class PeerProbe {
  private static final Logger LOG = LoggerFactory.getLogger(PeerProbe.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final int TIMEOUT_MILLIS = 2000;
  private static final RequestHeader HEADER =
      new RequestHeader(ApiKeys.METADATA, (short) 9, "gateway", 0);

  private final Address peer;
  private final SocketFactory sockets;
  private final GatewayMembership membership;
  private final TermExchange termExchange;
  private final CompletableFuture<Void> firstResult = new CompletableFuture<>();

  private PeerProbe(
      Address peer,
      SocketFactory sockets,
      GatewayMembership membership,
      TermExchange termExchange) {
    this.termExchange = termExchange;
    this.peer = peer;
    this.sockets = sockets;
    this.membership = membership;
  }

  /** Probes until the process ends. The future completes once the peer's state is known. */
  public static CompletableFuture<Void> startProbing(
      Address peer,
      SocketFactory sockets,
      GatewayMembership membership,
      TermExchange termExchange) {
    var probe = new PeerProbe(peer, sockets, membership, termExchange);
    Thread.ofVirtual().start(probe::probeForever);
    return probe.firstResult;
  }

  private void probeForever() {
    while (true) {
      try (Socket socket = sockets.createSocket()) {
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.connect(new InetSocketAddress(peer.host(), peer.port()), TIMEOUT_MILLIS);
        var input = new DataInputStream(socket.getInputStream());
        long termVersion = 0;
        while (true) {
          socket.getOutputStream().write(encodeRequest(termVersion));
          ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
          var response = (MetadataResponse) AbstractResponse.parseResponse(frame, HEADER);
          termVersion = termExchange.mergeResponse(response.data());
          reportAndPause(response.data().controllerId() != MetadataResponse.NO_CONTROLLER_ID);
        }
      } catch (IOException | RuntimeException e) {
        LOG.debug("Cannot reach gateway {}", peer, e);
      }
      reportAndPause(/* isLive= */ false);
    }
  }

  private void reportAndPause(boolean isLive) {
    membership.setLiveness(peer, isLive);
    firstResult.complete(null);
    Uninterruptibles.sleepUninterruptibly(INTERVAL);
  }

  private static byte[] encodeRequest(long termVersion) {
    ByteBuffer request =
        new MetadataRequest(TermExchange.createRequest(termVersion), HEADER.apiVersion())
            .serializeWithHeader(HEADER);
    return ByteBuffer.allocate(Integer.BYTES + request.remaining())
        .putInt(request.remaining())
        .put(request)
        .array();
  }
}
