package io.lodestar.testkit.simulation.cluster;

import com.google.common.collect.Streams;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.MarkerTracker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Checks a table's objects as they are now, on a copy that no injected fault reaches. */
public final class BlobChecker {
  private static final Pattern TABLE_DIRECTORY = Pattern.compile("/tables/([-0-9a-f]{36})/");

  private final SimulatedCluster cluster;
  private final TableInfo table;
  private final HistoryReader reader;

  public BlobChecker(SimulatedCluster cluster, TableInfo table) {
    this.cluster = cluster;
    this.table = table;
    reader = openCopy(cluster.getBlobs());
  }

  /**
   * Returns one of {@code locations} that the newest marker of its table reaches, or of a restored
   * table that borrows it. Deletions are checked as they happen, because the cluster recomputes a
   * missing base, after which {@link #checkHistory} passes.
   */
  static Optional<String> findReachableObject(
      MemoryFileIO volume, Iterable<String> locations, boolean isPurge) {
    Set<UUID> checkedOwners = isPurge ? Set.of() : parseTableUuids(locations);
    HistoryStore histories = openCopy(volume).getStore();
    Set<String> reachableLocations = new HashSet<>();
    for (UUID tableUuid : parseTableUuids(volume.getObjects().keySet())) {
      TableStore store = histories.getTable(tableUuid);
      long sequence = store.findLatestSequence();
      String head = sequence == 0 ? null : store.readMarker(sequence).head();
      // A deposed leader can write a marker after the purge of its table.
      if (head != null
          && (checkedOwners.contains(tableUuid)
              || (store.getBlobStore().exists(store.getBlobName(head))
                  && store.readHead(head).countBorrowedBytes() > 0))) {
        store.forEachReachable(
            head,
            name -> {
              if (checkedOwners.contains(tableUuid) || ObjectNames.isBorrowed(name)) {
                reachableLocations.add(store.getLocation(name));
              }
            });
      }
    }
    return Streams.stream(locations).filter(reachableLocations::contains).findFirst();
  }

  private static Set<UUID> parseTableUuids(Iterable<String> locations) {
    return Streams.stream(locations)
        .map(TABLE_DIRECTORY::matcher)
        .filter(Matcher::find)
        .map(matcher -> matcher.group(1))
        .distinct()
        .map(UUID::fromString)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public HistoryReader getReader() {
    return reader;
  }

  /**
   * Checks that every object that the newest marker reaches exists, that each offset is in exactly
   * one file, and that no replica has deleted a change that is not in one.
   */
  public void checkHistory() {
    RangeIndex index = reader.openIndex(table);
    Marker marker = reader.findMarker(table.uuid());
    if (marker != null) {
      TableStore store = index.getStore();
      store.forEachReachable(
          marker.head(),
          name -> {
            if (!store.getBlobStore().exists(store.getBlobName(name))) {
              throw new PromiseViolation("P1: commit %s lacks %s", marker.sequence(), name);
            }
          });
    }
    long[] tieredOffsets = index.getHead().tiered().offsets();
    checkEachOffsetOnce(index, tieredOffsets);
    for (SimulatedNode node : cluster.getNodes()) {
      for (Bucket bucket : node.listBuckets()) {

        if (bucket.getTable().id() == table.id()
            && bucket.getChangelog().getHotStartOffset() > tieredOffsets[bucket.getBucket()]) {
          throw new PromiseViolation(
              "P3: %s on %s deleted changes that have no marker", bucket, node);
        }
      }
    }
  }

  /** Describes each change of the table below {@code endOffsets}, from its files. */
  public List<String> listChanges(long[] endOffsets) {
    RangeIndex index = reader.openIndex(table);
    List<String> changes = new ArrayList<>();
    var change = new ChangeReader();
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      try (ChangelogReader source =
          index.openChanges(List.of(new OffsetRange(bucket, 0, endOffsets[bucket])))) {
        for (ChangeBatch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
          for (change.wrap(batch); change.next(); ) {
            int keyEnd = change.getKeyOffset() + change.getKeyLength();
            changes.add(
                "%d/%d at %d: %s %s"
                    .formatted(
                        bucket,
                        change.getOffset(),
                        batch.timestampMicros(),
                        change.getType(),
                        HexFormat.of()
                            .formatHex(change.getArray(), change.getKeyOffset(), keyEnd)));
          }
        }
      } catch (IOException e) {
        throw new PromiseViolation("P1: cannot read table '%s': %s", table.name(), e);
      }
    }
    return changes;
  }

  /** Returns the newest head that has a marker. */
  public Head getHead() {
    return reader.openIndex(table).getHead();
  }

  private static HistoryReader openCopy(MemoryFileIO volume) {
    var copy = new MemoryFileIO();
    copy.getObjects().putAll(volume.getObjects());
    var store = new HistoryStore(copy.openStore(), HistoryStore.DEFAULT_CACHE_BYTES);
    return new HistoryReader(store, new MarkerTracker(store, () -> 0, Duration.ZERO));
  }

  private static void checkEachOffsetOnce(RangeIndex index, long[] tieredOffsets) {
    List<ChangelogFile> files =
        index.getHead().segments().stream()
            .flatMap(segment -> index.getStore().readIndex(segment).getFiles().stream())
            .toList();
    // Advancing fails at a gap or an overlap. The simulated table has no retention.
    long[] endOffsets = Frontier.createEmpty(tieredOffsets.length).advance(files).offsets();
    if (!Arrays.equals(endOffsets, tieredOffsets)) {
      throw new PromiseViolation(
          "P4: the files end at %s, not at the tiered offsets %s",
          Arrays.toString(endOffsets), Arrays.toString(tieredOffsets));
    }
  }
}
