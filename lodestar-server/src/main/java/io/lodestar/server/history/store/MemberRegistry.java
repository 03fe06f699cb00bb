package io.lodestar.server.history.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreIdentity;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.concurrent.Futures;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The addresses of each cluster's nodes, as empty objects in the blob store. Seeds that have all
 * lost their disks find their cluster by them.
 */
public final class MemberRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRegistry.class);
  private static final String DIRECTORY = "members";
  private static final Pattern OBJECT_NAME =
      Pattern.compile(DIRECTORY + "/[-0-9a-f]{36}/([^/]+%3A[0-9]+)");
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final BlobStore blobs;
  private final Executor executor;
  private final EventLoop loop;

  public MemberRegistry(BlobStore blobs, Executor executor, EventLoop loop) {
    this.blobs = blobs;
    this.executor = executor;
    this.loop = loop;
  }

  /** Returns the name of the object that a member writes to the store that it sees. */
  static String getObjectName(UUID clusterId, Address address) {
    return getDirectory(clusterId) + "/" + URLEncoder.encode(address.toString(), UTF_8);
  }

  /** Records a member in the background, so that a blob outage does not delay its start. */
  public void registerMember(UUID clusterId, Address address) {
    String name = getObjectName(clusterId, address);
    executor.execute(
        () -> {
          try {
            blobs.write(name, new byte[0]);
          } catch (RuntimeException e) {
            LOG.debug("Cannot write {}; retrying: {}", name, e.toString());
            loop.execute(
                () -> loop.schedule(RETRY_DELAY_NANOS, () -> registerMember(clusterId, address)));
          }
        });
  }

  /** Completes with the address of each node that has started as a member of {@code clusterId}. */
  public CompletableFuture<List<Address>> listMembers(UUID clusterId) {
    return Futures.callBlocking(
        executor,
        loop,
        () ->
            Streams.stream(blobs.list(getDirectory(clusterId)))
                .map(OBJECT_NAME::matcher)
                .filter(Matcher::matches)
                .map(matcher -> Address.parse(URLDecoder.decode(matcher.group(1), UTF_8)))
                .toList());
  }

  /**
   * Marks the store in which a cluster is created, which gets its identity only after the first
   * table. A member's record would not do, since a restart writes it to an empty mount point too.
   */
  public CompletableFuture<Empty> recordCreation(UUID clusterId) {
    return Futures.callBlocking(
        executor,
        loop,
        () -> {
          blobs.write(getCreationName(clusterId), new byte[0]);
          return Empty.INSTANCE;
        });
  }

  /**
   * Fails for an empty mount point or another cluster's store. A store of release 0.2.0 has no
   * identity yet, and is recognized by one of the cluster's tables.
   */
  public CompletableFuture<Empty> checkMounted(ClusterMetadata metadata) {
    UUID clusterId = metadata.clusterId();
    return Futures.callBlocking(
        executor,
        loop,
        () -> {
          if (new StoreIdentity(blobs, clusterId).findStoreId() == null
              && !blobs.exists(getCreationName(clusterId))
              && metadata.tables().values().stream().noneMatch(table -> isStored(table.info()))) {
            throw new IOException(blobs + " lacks the identity of cluster " + clusterId);
          }
          return Empty.INSTANCE;
        });
  }

  public CompletableFuture<Empty> deleteMembers(UUID clusterId, List<Address> addresses) {
    return Futures.callBlocking(
        executor,
        loop,
        () -> {
          blobs.delete(
              addresses.stream().map(address -> getObjectName(clusterId, address)).toList());
          return Empty.INSTANCE;
        });
  }

  /** Returns the absolute location of a cluster's records, for messages. */
  public String getLocation(UUID clusterId) {
    return blobs.getLocation(getDirectory(clusterId));
  }

  private boolean isStored(TableInfo table) {
    return !Iterables.isEmpty(blobs.list(TableStore.TABLE_DIRECTORY + "/" + table.uuid()))
        || new HistoryStore(blobs, /* cacheBytes= */ 0)
            .findTables(table.name())
            .contains(table.uuid());
  }

  private static String getCreationName(UUID clusterId) {
    return getDirectory(clusterId) + "/created";
  }

  private static String getDirectory(UUID clusterId) {
    return DIRECTORY + "/" + clusterId;
  }
}
