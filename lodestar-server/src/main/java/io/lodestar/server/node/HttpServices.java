package io.lodestar.server.node;

import com.google.common.base.Suppliers;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.protocol.Priority;
import io.lodestar.server.api.TableApi;
import io.lodestar.server.catalog.IcebergCatalog;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.http.HttpEndpoint;
import io.lodestar.server.relay.RelayingEnvironment;
import java.util.List;
import java.util.function.Supplier;

/** Connects the HTTP handlers. They exist only in a real process, never in the simulator. */
final class HttpServices {
  private HttpServices() {}

  /** Runs on the control loop, once the node has started. */
  static void addHandlers(HttpEndpoint http, NodeContext node, Services services) {
    ClientConfig config =
        ClientConfig.of(List.of(node.self().address()))
            .withCredentialsDirectory(node.config().get(Settings.CREDENTIALS).orElse(null));
    Supplier<Lodestar> client = Suppliers.memoize(() -> connectClient(node, config));
    http.addHandler(IcebergCatalog.PATH, new IcebergCatalog(node, services.getHistory(), client));
    TableApi.addHandlers(
        http,
        node,
        client,
        Suppliers.memoize(() -> connectClient(node, config.withPriority(Priority.LOW))));
  }

  /** In an environment of its own, a failure of this client does not halt the node. */
  private static Lodestar connectClient(NodeContext node, ClientConfig config) {
    var transport = NettyEnvironment.forClient(config.toTransportConfig());
    transport.pinFirstCluster();
    var environment = new RelayingEnvironment(transport, node::listPeerAddresses);
    return Lodestar.connectToCluster(
        config, environment, environment.newEventLoop("lodestar-client"));
  }
}
