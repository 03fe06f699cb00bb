package io.lodestar.history.metadata;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.lodestar.core.schema.Column;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.parquet.UnreadableFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The histories of all tables in a blob store, with one bounded metadata cache. Thread-safe. */
public final class HistoryStore {
  public static final long DEFAULT_CACHE_BYTES = 64L << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HistoryStore.class);
  private static final long MAX_CACHE_BYTES = 512L << 20;
  public static final String NAME_DIRECTORY = "names";
  private static final String UUID_SYNTAX = "[-0-9a-f]{36}";

  private static final Pattern CHANGELOG_LOCATION_SYNTAX =
      Pattern.compile(".*/(" + UUID_SYNTAX + ")/(changelog/[^/]+)");

  private final BlobStore blobs;
  private final DamageListener damageListener;
  private final Cache<String, TableStore.CachedObject> cache;

  public HistoryStore(BlobStore blobs, long cacheBytes) {
    this(blobs, cacheBytes, DamageListener.NONE);
  }

  public HistoryStore(BlobStore blobs, long cacheBytes, DamageListener damageListener) {
    this.damageListener = damageListener;
    this.blobs = blobs;
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(cacheBytes)
            .<String, TableStore.CachedObject>weigher((key, object) -> object.memoryBytes())
            .build();
  }

  public BlobStore getBlobStore() {
    return blobs;
  }

  public TableStore getTable(UUID tableUuid) {
    return new TableStore(blobs, cache, tableUuid, damageListener);
  }

  /**
   * Returns the cache size of a node. A plan reads the same indexes for each bucket, so the cache
   * must hold all of them: over 64 MiB for the newest day of 50,000 busy buckets.
   */
  public static long computeCacheBytes(long heapBytes) {
    return Math.clamp(heapBytes / 32, DEFAULT_CACHE_BYTES, MAX_CACHE_BYTES);
  }

  /** Returns the location of the missing or damaged file that caused {@code failure}, if any. */
  public static Optional<String> findUnreadableFile(Throwable failure) {
    return Streams.stream(
            Iterables.filter(Throwables.getCausalChain(failure), UnreadableFileException.class))
        .map(UnreadableFileException::getFileName)
        .findFirst();
  }

  /** Asks for the repair of the changelog file that caused {@code failure}, if any. */
  public void reportReadFailure(Throwable failure) {
    findUnreadableFile(failure)
        .map(CHANGELOG_LOCATION_SYNTAX::matcher)
        .filter(Matcher::matches)
        .ifPresent(
            parts ->
                damageListener.onUnreadableChangelogFile(
                    UUID.fromString(parts.group(1)), parts.group(2)));
  }

  /** Lets {@link #findTables} find a table, without a listing of all its objects. */
  public void registerName(String tableName, UUID tableUuid) {
    blobs.write(getNameObject(tableName, tableUuid), new byte[0]);
  }

  /** Returns the tables that are registered as {@code tableName}, by any cluster. */
  public List<UUID> findTables(String tableName) {
    Column.checkName("table", tableName);
    String directory = NAME_DIRECTORY + "/" + tableName;
    List<UUID> tableUuids = new ArrayList<>();
    for (String name : blobs.list(directory)) {
      String suffix = name.substring(directory.length() + 1);
      if (suffix.matches(UUID_SYNTAX)) {
        tableUuids.add(UUID.fromString(suffix));
      }
    }
    return tableUuids;
  }

  /** Returns the registered tables of all clusters, as {@code NAME/UUID}, in order. */
  public SortedSet<String> listRegistrations() {
    SortedSet<String> registrations = new TreeSet<>();
    for (String name : blobs.list(NAME_DIRECTORY)) {
      String registration = name.substring(NAME_DIRECTORY.length() + 1);
      if (registration.matches("\\w+/" + UUID_SYNTAX)) {
        registrations.add(registration);
      }
    }
    return registrations;
  }

  /**
   * Deletes a dropped table's markers, after which it cannot be restored. The newest goes last, so
   * that no older one passes for it. The name stays, for a backup that has saved the markers.
   */
  public void unregisterTable(UUID tableUuid) {
    TableStore table = getTable(tableUuid);
    String directory = table.getBlobName(ObjectNames.MARKER_DIRECTORY);
    String newestName = table.getBlobName(ObjectNames.getMarkerName(table.findLatestSequence()));
    blobs.delete(
        Streams.stream(blobs.list(directory)).filter(name -> !name.equals(newestName)).toList());
    blobs.deleteDirectory(directory);
    try {
      blobs.write(getTombstoneName(tableUuid), new byte[0]);
    } catch (RuntimeException e) {
      // A full store must not keep the purge from freeing space.
      LOG.warn("Cannot write the tombstone of purged table {}: {}", tableUuid, e.toString());
    }
  }

  /** Returns whether a table is being purged. A delayed upload can still give it an old marker. */
  public boolean isUnregistered(UUID tableUuid) {
    return blobs.exists(getTombstoneName(tableUuid));
  }

  /** Deletes a dropped table. Its markers go first, so that a remainder cannot be restored. */
  public void deleteTable(String tableName, UUID tableUuid) {
    // A renamed table is also registered under its earlier names.
    Set<String> nameObjects = new TreeSet<>(Set.of(getNameObject(tableName, tableUuid)));
    Streams.stream(blobs.list(NAME_DIRECTORY))
        .filter(name -> name.endsWith("/" + tableUuid))
        .forEach(nameObjects::add);
    blobs.delete(List.copyOf(nameObjects));
    unregisterTable(tableUuid);
    blobs.deleteDirectory(getTable(tableUuid).getDirectory());
    deleteTombstone(tableUuid);
  }

  /** Makes a table's markers valid again, once its purge has completed or has been undone. */
  public void deleteTombstone(UUID tableUuid) {
    blobs.delete(List.of(getTombstoneName(tableUuid)));
  }

  /**
   * It is outside the directories that a backup copies, but under a prefix that S3 policies for
   * earlier releases allow.
   */
  private static String getTombstoneName(UUID tableUuid) {
    return "clusters/purges/" + tableUuid;
  }

  private static String getNameObject(String tableName, UUID tableUuid) {
    return NAME_DIRECTORY + "/" + tableName + "/" + tableUuid;
  }
}
