package io.lodestar.history.metadata;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.SharedCall;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest commit of each table in the blob store alone, normally with one request.
 * Thread-safe and blocking.
 */
public final class MarkerTracker {
  private static final int MAX_TABLE_COUNT = 16_384;

  /** Only sizes the first round of probes. */
  private static final long EXPECTED_COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_RECENT_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MIN_UNCHANGED_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_UNCHANGED_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** {@code confirmedAtNanos} is the time of the last listing, or of the last new marker. */
  private record Observation(
      @Nullable Marker marker,
      long createdAtNanos,
      long listedAtNanos,
      long probedAtNanos,
      long confirmedAtNanos) {
    /**
     * A probe stops below a marker that the store has lost. The first listing may precede the
     * repair by seconds, as after a power loss, so the intervals start short and double.
     */
    boolean needsListing(long nowNanos) {
      return nowNanos - confirmedAtNanos
          >= Math.clamp(
              confirmedAtNanos - createdAtNanos, MIN_UNCHANGED_NANOS, MAX_UNCHANGED_NANOS);
    }
  }

  private final HistoryStore store;
  private final LongSupplier nanoClock;
  private final long listingIntervalNanos;
  private final Cache<UUID, Observation> observations =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_TABLE_COUNT).build();

  /** An entry exists while a caller uses it. */
  private final LoadingCache<UUID, SharedCall<Optional<Marker>>> searches =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(
              CacheLoader.from(
                  tableUuid ->
                      new SharedCall<>(() -> Optional.ofNullable(searchMarker(tableUuid)))));

  /**
   * Creates a tracker. A superseded marker exists for at least {@code planLifetime}, so within half
   * that time after a listing, probing forward cannot stop at a collected one.
   */
  public MarkerTracker(HistoryStore store, LongSupplier nanoClock, Duration planLifetime) {
    this.store = store;
    this.nanoClock = nanoClock;
    listingIntervalNanos = planLifetime.toNanos() / 2;
  }

  /**
   * Returns the newest marker, or null before the table's first commit. Concurrent callers share a
   * search.
   */
  public @Nullable Marker findMarker(UUID tableUuid) {
    return searches.getUnchecked(tableUuid).getResult().orElse(null);
  }

  private @Nullable Marker searchMarker(UUID tableUuid) {
    TableStore table = store.getTable(tableUuid);
    long now = nanoClock.getAsLong();
    Observation previous = observations.getIfPresent(tableUuid);
    Marker marker = previous == null ? null : previous.marker();
    long knownSequence = marker == null ? 0 : marker.sequence();
    long listedAtNanos;
    long confirmedAtNanos = now;
    long sequence;
    if (previous == null || now - previous.listedAtNanos() >= listingIntervalNanos) {
      listedAtNanos = now;
      sequence = table.findLatestSequence();
    } else {
      listedAtNanos = previous.listedAtNanos();
      sequence =
          table.probeLatestSequence(
              knownSequence,
              Math.ceilDiv(now - previous.probedAtNanos(), EXPECTED_COMMIT_INTERVAL_NANOS));
      if (sequence == knownSequence) {
        if (sequence == 0 || previous.needsListing(now) || hasGap(table, sequence)) {
          sequence = table.findLatestSequence();
        } else {
          confirmedAtNanos = previous.confirmedAtNanos();
        }
      }
    }
    if (sequence > knownSequence) {
      Marker newer = table.readMarker(sequence);
      if (marker != null) {
        marker.checkSuccessor(newer);
      }
      marker = newer;
    }
    observations.put(
        tableUuid,
        new Observation(
            marker,
            previous == null ? now : previous.createdAtNanos(),
            listedAtNanos,
            now,
            confirmedAtNanos));
    return marker;
  }

  /**
   * A leader with a shorter plan lifetime may have collected marker {@code sequence} and the next,
   * or the store may have lost the next.
   */
  private static boolean hasGap(TableStore table, long sequence) {
    List<String> names =
        LongStream.of(sequence, sequence + 2)
            .mapToObj(probe -> table.getBlobName(ObjectNames.getMarkerName(probe)))
            .toList();
    return !table.getBlobStore().checkExistence(names).equals(List.of(true, false));
  }

  /**
   * Returns the head that was the newest a few seconds ago, whose files therefore still exist, or
   * null. The steps of one query so probe only once.
   */
  public @Nullable Head findRecentHead(UUID tableUuid) {
    Observation previous = observations.getIfPresent(tableUuid);
    if (previous == null
        || previous.marker() == null
        || nanoClock.getAsLong() - previous.probedAtNanos()
            >= Math.min(MAX_RECENT_AGE_NANOS, listingIntervalNanos / 2)) {
      return null;
    }
    return store.getTable(tableUuid).readHead(previous.marker().head());
  }

  /** Returns the newest head that has a marker, or an empty one. */
  public Head findHead(TableInfo table) {
    Marker marker = findMarker(table.uuid());
    return marker == null
        ? Head.createEmpty(table, 0)
        : store.getTable(table.uuid()).readHead(marker.head());
  }
}
