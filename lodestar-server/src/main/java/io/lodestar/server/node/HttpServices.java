package io.lodestar.server.node;

import io.lodestar.server.api.TableApi;
import io.lodestar.server.catalog.IcebergCatalog;
import io.lodestar.server.http.HttpEndpoint;

/** Connects the HTTP handlers. They exist only in a real process, never in the simulator. */
final class HttpServices {
  private HttpServices() {}

  /** Runs on the control loop, once the node has started. */
  static void addHandlers(HttpEndpoint http, NodeContext node, Services services) {
    http.addHandler(IcebergCatalog.PATH, new IcebergCatalog(node, services.getHistory()));
    TableApi.addHandlers(http, node);
  }
}
