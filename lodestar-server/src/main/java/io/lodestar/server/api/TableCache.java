package io.lodestar.server.api;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.client.internal.ClientInternals.openNameBoundTable;
import static io.lodestar.server.http.HandlerWaits.await;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's handles for writes and lookups. Those reach a bucket's leader, which refuses a
 * dropped or renamed table, so a name need not be resolved for each.
 */
final class TableCache {
  /** The table that has a request's name. */
  interface NamedTable {
    /**
     * Runs {@code request}, and once more if it failed on a table whose name has been reused. With
     * {@link IllegalArgumentException} or {@link ErrorCode#NOT_FOUND}, it must have had no effect.
     */
    Object serveRequest(Function<Table, Object> request);
  }

  private final Supplier<ClusterMetadata> metadata;
  private final Supplier<Lodestar> client;
  private final Map<String, Table> tables = new ConcurrentHashMap<>();

  TableCache(Supplier<ClusterMetadata> metadata, Supplier<Lodestar> client) {
    this.metadata = metadata;
    this.client = client;
  }

  Lodestar getClient() {
    return client.get();
  }

  NamedTable resolveName(String name) {
    Table table = openTable(name);
    return request -> {
      try {
        return request.apply(table);
      } catch (IllegalArgumentException e) {
        // The request may fit the schema of a table that this node does not know yet.
        return request.apply(openSuccessor(name, table, e));
      } catch (LodestarException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
        return request.apply(openSuccessor(name, table, e));
      }
    };
  }

  /**
   * Returns a cached handle, if the node's metadata has the same table under that name, and no
   * later schema.
   */
  @Nullable Table findOpenTable(String name) {
    Table cached = tables.get(name);
    return cached != null
            && getContext(cached).getFailure() == null
            && isCurrent(cached.getInfo(), name)
        ? cached
        : null;
  }

  Table openTable(String name) {
    Table cached = findOpenTable(name);
    return cached != null ? cached : reopenTable(name);
  }

  private boolean isCurrent(TableInfo cached, String name) {
    var known = metadata.get().findTable(cached.id());
    return known != null
        && known.info().name().equals(name)
        && cached.name().equals(name)
        && known.info().schema().getVersion() <= cached.schema().getVersion();
  }

  /** Returns the new handle for {@code name}, or throws {@code failure}. */
  private Table openSuccessor(String name, Table table, RuntimeException failure) {
    Table current = reopenTable(name);
    if (getContext(current).equals(getContext(table))) {
      throw failure;
    }
    return current;
  }

  Table reopenTable(String name) {
    ClusterMetadata current = metadata.get();
    tables.entrySet().removeIf(entry -> isNameFreed(current, entry.getKey(), entry.getValue()));
    Table opened = await(openNameBoundTable(client.get(), name));
    tables.put(name, opened);
    return opened;
  }

  private static boolean isNameFreed(ClusterMetadata current, String name, Table table) {
    TableMetadata known = current.findTable(table.getInfo().id());
    return known == null
        ? current.isTableDropped(table.getInfo().id())
        : !known.info().name().equals(name);
  }
}
