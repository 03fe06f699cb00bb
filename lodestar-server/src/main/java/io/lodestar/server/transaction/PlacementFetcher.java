package io.lodestar.server.transaction;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.admin.TablePlacement;
import java.util.concurrent.CompletableFuture;

/** Gets the placement that a node's partial metadata lacks. Called on the control loop. */
public interface PlacementFetcher {
  CompletableFuture<TablePlacement> fetchPlacement(
      ClusterMetadata metadata, TableMetadata table, AdminRpcs.PlacementQuery query);
}
