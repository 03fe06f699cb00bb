package io.lodestar.kafka.protocol;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.security.Caller;
import io.lodestar.kafka.cluster.GatewayMembership.Broker;
import io.lodestar.kafka.log.TopicLog;
import io.lodestar.kafka.log.TopicReader;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSession;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;

/** What one connection keeps between requests. Its thread owns it. */
final class ConsumerSession {
  final InetSocketAddress remoteAddress;
  @Nullable SSLSession tlsSession;

  /** Null until the connection is authenticated. Other threads read it. */
  volatile @Nullable Caller caller;

  boolean expectsSaslToken;
  boolean closesAfterResponse;

  /** The bytes of records that the current response holds of the gateway's limit. */
  int responseBytes;

  /** The live gateways at the last fetch. */
  @Nullable List<Broker> fetchBrokers;

  /** The table of each topic whose group offsets this connection has used. */
  final Map<String, UUID> usedTables = new HashMap<>();

  private final Map<String, TopicReader> readers = new HashMap<>();
  private final Semaphore wakeUps = new Semaphore(0);
  private final Runnable waiter = wakeUps::release;

  ConsumerSession(InetSocketAddress remoteAddress) {
    this.remoteAddress = remoteAddress;
  }

  Caller getCaller() {
    Caller current = caller;
    checkState(current != null, "the connection is not authenticated");
    return current;
  }

  /** Kafka's coordinator takes the request's version and the member's description from it. */
  RequestContext createContext(RequestHeader header) {
    return new RequestContext(
        header,
        remoteAddress.toString(),
        remoteAddress.getAddress(),
        KafkaPrincipal.ANONYMOUS,
        ListenerName.forSecurityProtocol(SecurityProtocol.PLAINTEXT),
        SecurityProtocol.PLAINTEXT,
        ClientInformation.EMPTY,
        /* fromPrivilegedListener= */ false);
  }

  TopicReader getReader(TopicLog log, String clientId) {
    return readers.compute(
        log.getName().toString(),
        (_, reader) ->
            reader != null
                ? reader.continueWith(log)
                : new TopicReader(log, "client '" + clientId + "' at " + remoteAddress, waiter));
  }

  void clearWakeUps() {
    wakeUps.drainPermits();
  }

  /** Returns false if no reader has been woken within the timeout. */
  boolean waitForWakeUp(long timeoutNanos) throws InterruptedException {
    return timeoutNanos > 0 && wakeUps.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
  }

  void close() {
    readers.values().forEach(TopicReader::close);
  }
}
