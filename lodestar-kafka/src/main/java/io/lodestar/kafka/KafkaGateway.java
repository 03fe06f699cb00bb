package io.lodestar.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.Lodestar;
import io.lodestar.core.net.TlsContexts;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.Credentials;
import io.lodestar.kafka.cluster.ClusterProbe;
import io.lodestar.kafka.cluster.GatewayMembership;
import io.lodestar.kafka.cluster.PeerProbe;
import io.lodestar.kafka.cluster.RevocationPoller;
import io.lodestar.kafka.cluster.TermExchange;
import io.lodestar.kafka.group.GroupDirectory;
import io.lodestar.kafka.log.LogResources;
import io.lodestar.kafka.log.TopicDirectory;
import io.lodestar.kafka.metrics.GatewayMetrics;
import io.lodestar.kafka.metrics.MetricsEndpoint;
import io.lodestar.kafka.protocol.GatewayListener;
import io.lodestar.kafka.protocol.GatewayTls;
import io.lodestar.kafka.protocol.RequestRouter;
import io.lodestar.kafka.table.ObservedTerms;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a gateway. It stores nothing, so ending its process is the way to stop it. */
public final class KafkaGateway {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaGateway.class);
  private static final int ACCEPT_BACKLOG = 1024;

  private KafkaGateway() {}

  /** Serves consumers until the process ends. */
  public static void runGateway(GatewayConfig config) throws IOException {
    Path credentialsDirectory = config.client().credentialsDirectory();
    Credentials credentials =
        credentialsDirectory == null ? null : Credentials.load(credentialsDirectory);
    checkConfig(config, credentials);
    GatewayTls tls =
        credentials == null ? null : GatewayTls.load(credentials, config.revokedCallers());
    long heapBytes = Runtime.getRuntime().maxMemory();
    var metrics = new GatewayMetrics();
    var resources = new LogResources(heapBytes, parseCompression(config.compression()), metrics);
    var terms = new ObservedTerms();
    var termExchange = new TermExchange(terms);
    var membership = new GatewayMembership(config.advertisedAddress(), config.peers());
    try (Lodestar client = Lodestar.connectToCluster(config.client());
        var serverSocket = new ServerSocket()) {
      var topics = new TopicDirectory(client, resources, terms);
      var groups = new GroupDirectory(membership);
      groups.startCleanup();
      var router =
          new RequestRouter(
              topics,
              groups,
              membership,
              termExchange,
              tls == null ? null : tls.authenticator(),
              heapBytes / 32,
              metrics);
      var listener = new GatewayListener(serverSocket, router, tls, heapBytes / 4, metrics);
      metrics.addGauge(
          "groups",
          "Groups with members that this gateway coordinates.",
          groups::countActiveGroups);
      metrics.addGauge(
          "live_gateways",
          "Gateways that share the partitions.",
          () -> membership.getLiveBrokers().size());
      if (config.metricsAddress() != null) {
        startMetricsEndpoint(config.metricsAddress(), metrics, tls);
      }
      if (config.peers().size() > 1) {
        ClusterProbe.startProbing(client, membership);
      }
      if (tls != null) {
        RevocationPoller.startPolling(client, tls.authenticator());
      }
      probePeers(config, credentials, membership, termExchange);
      bindSocket(serverSocket, config.listenAddress());
      LOG.info(
          "Listening on {} as broker {} at {}",
          config.listenAddress(),
          membership.getSelf().id(),
          config.advertisedAddress());
      listener.acceptConnections();
    }
  }

  private static void checkConfig(GatewayConfig config, @Nullable Credentials credentials)
      throws IOException {
    Address advertised = config.advertisedAddress();
    for (Address address : Arrays.asList(config.listenAddress(), config.metricsAddress())) {
      checkArgument(
          address == null
              || credentials != null
              || config.isInsecure()
              || InetAddress.getByName(address.host()).isLoopbackAddress(),
          "listening on %s without --credentials lets everyone read %s; add --insecure to accept that",
          address,
          config.listenAddress().equals(address) ? "every table" : "the metrics");
    }
    checkArgument(
        credentials == null || credentials.hasCertificate(),
        "the gateway needs a certificate for its host; issue one with 'lodestar certs issue NAME"
            + " --hosts %s'",
        advertised.host());
    checkArgument(
        advertised.port() != 0 && !InetAddress.getByName(advertised.host()).isAnyLocalAddress(),
        "consumers cannot connect to %s; set --advertise to this gateway's host and port",
        advertised);
    checkArgument(
        config.peers().isEmpty() || config.peers().contains(advertised),
        "--peers %s lacks this gateway's advertised address %s",
        config.peers(),
        advertised);
  }

  private static Compression parseCompression(String name) {
    return switch (name) {
      case "none" -> Compression.NONE;
      case "gzip" -> Compression.gzip().level(1).build();
      case "lz4" -> Compression.lz4().build();
      case "zstd" -> Compression.zstd().level(1).build();
      default ->
          throw new IllegalArgumentException(
              "unknown compression '" + name + "'; expected none, gzip, lz4 or zstd");
    };
  }

  /** Waits for the first results, so that the first consumers already learn all gateways. */
  private static void probePeers(
      GatewayConfig config,
      @Nullable Credentials credentials,
      GatewayMembership membership,
      TermExchange termExchange) {
    SocketFactory sockets =
        credentials == null
            ? SocketFactory.getDefault()
            : TlsContexts.createClientContext(credentials).context().getSocketFactory();
    config.peers().stream()
        .distinct()
        .filter(peer -> !peer.equals(config.advertisedAddress()))
        .map(peer -> PeerProbe.startProbing(peer, sockets, membership, termExchange))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void startMetricsEndpoint(
      Address address, GatewayMetrics metrics, @Nullable GatewayTls tls) throws IOException {
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    try {
      if (tls == null) {
        MetricsEndpoint.startPlain(socketAddress, metrics);
      } else {
        MetricsEndpoint.startSecure(socketAddress, metrics, tls.context(), tls.authenticator());
      }
    } catch (BindException e) {
      throw new IOException("cannot serve metrics on " + address + ": " + e.getMessage(), e);
    }
  }

  private static void bindSocket(ServerSocket socket, Address address) throws IOException {
    try {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.host(), address.port()), ACCEPT_BACKLOG);
    } catch (BindException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }
}
