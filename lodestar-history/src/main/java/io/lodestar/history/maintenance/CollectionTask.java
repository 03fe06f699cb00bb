package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ExternalPins;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the objects that are stamped below {@code fence} and reachable neither from {@code head}
 * nor from one of {@code pinnedHeads}, except the manifests that caught-up streams need.
 *
 * <p>The controller issues it only when no such object can be committed any more, and {@code head}
 * has had a marker for longer than a plan lives. Both stay true, so a task that is delayed for any
 * time is still safe. If any metadata cannot be read, nothing is deleted. A later pin needs nothing
 * that the task deletes, because its head is not older than {@code head}.
 */
public record CollectionTask(UUID tableUuid, String head, long fence, List<String> pinnedHeads)
    implements MaintenanceTask {
  private static final Logger LOG = LoggerFactory.getLogger(CollectionTask.class);
  private static final int DELETE_BATCH_SIZE = 1000;

  @Override
  public Result run(HistoryReader reader, long seed) {
    TableStore store = reader.getStore().getTable(tableUuid);
    checkPublished(store);
    // Hashes keep ten million names in 128 MiB. A collision only keeps an object.
    var reachable = new LongOpenHashSet();
    for (String root : Iterables.concat(List.of(head), pinnedHeads)) {
      store.forEachReachable(root, name -> reachable.add(hashName(name)));
    }
    var externalPins = new ExternalPins(store).readPins();
    externalPins.forEach(
        (location, pin) -> {
          String pinnedHead = pin.head();
          checkState(
              pinnedHead != null && store.getBlobStore().exists(store.getBlobName(pinnedHead)),
              "the pin %s of another cluster's restore names no stored head",
              location);
          store.forEachReachable(pinnedHead, name -> reachable.add(hashName(name)));
        });
    IcebergState changelog = store.readHead(head).changelogTable();
    Iterable<String> garbage =
        Iterables.filter(
            store.listAll(),
            name -> {
              long stamp = ObjectNames.parseStamp(name);
              return stamp != ObjectNames.NO_STAMP
                  && stamp < fence
                  && !reachable.contains(hashName(name))
                  && !changelog.isNeededByStreams(name);
            });
    List<String> markers = new ArrayList<>();
    List<String> possibleInputs = new ArrayList<>();
    for (List<String> batch : Iterables.partition(garbage, DELETE_BATCH_SIZE)) {
      batch.stream().filter(CollectionTask::isPossibleInput).forEach(possibleInputs::add);
      batch.stream().filter(CollectionTask::isMarker).forEach(markers::add);
      store.delete(
          batch.stream().filter(name -> !isPossibleInput(name) && !isMarker(name)).toList());
    }
    Set<Long> lostFileStamps = findLostFileStamps(store, possibleInputs);
    for (long stamp : lostFileStamps) {
      Set<String> inputs = listCommitObjects(store, stamp);
      markers.removeIf(inputs::contains);
      possibleInputs.removeIf(
          name ->
              inputs.contains(name)
                  || (ObjectNames.isChangelogFile(name) && ObjectNames.parseStamp(name) < stamp));
    }
    Lists.partition(possibleInputs, DELETE_BATCH_SIZE).forEach(store::delete);
    // Last, since a full store refuses the write. A later cycle then deletes the markers.
    if (store.tryWriteCollectionFence(fence)) {
      Lists.partition(markers, DELETE_BATCH_SIZE).forEach(store::delete);
    }
    boolean keptGarbage =
        !pinnedHeads.isEmpty() || !externalPins.isEmpty() || !lostFileStamps.isEmpty();
    return new Result(List.of(), List.of(), /* restorePoint= */ null, keptGarbage);
  }

  /** Returns whether a {@link RecompactionTask} could need {@code name}. */
  private static boolean isPossibleInput(String name) {
    return ObjectNames.isChangelogFile(name) || name.endsWith(".head") || name.endsWith(".index");
  }

  /**
   * Returns the marker, head and range indexes of commit {@code sequence}, unless it is collected.
   */
  private static Set<String> listCommitObjects(TableStore store, long sequence) {
    return DamagedObjects.readIfIntact(
            store,
            () -> {
              String headName = store.readMarker(sequence).head();
              Set<String> names = Sets.newHashSet(ObjectNames.getMarkerName(sequence), headName);
              store.readHead(headName).segments().forEach(segment -> names.add(segment.index()));
              return names;
            })
        .orElse(Set.of());
  }

  private static boolean isMarker(String name) {
    return name.equals(ObjectNames.getMarkerName(ObjectNames.parseStamp(name)));
  }

  /**
   * Looks for the compacted files that may have replaced {@code garbageFiles}. If the store has
   * lost one, its inputs, which have lower stamps, are the only copy of its changes.
   */
  private Set<Long> findLostFileStamps(TableStore store, List<String> garbageFiles) {
    long minGarbageStamp =
        garbageFiles.stream().mapToLong(ObjectNames::parseStamp).min().orElse(Long.MAX_VALUE);
    Map<String, Long> lengthsByName = new TreeMap<>();
    TableStore uncachedStore = store.withPrivateCache(0);
    store.readHead(head).segments().stream()
        .filter(segment -> segment.compacted() && segment.manifest().sequence() > minGarbageStamp)
        .flatMap(segment -> uncachedStore.readIndex(segment).getFiles().stream())
        .filter(file -> ObjectNames.parseStamp(file.name()) > minGarbageStamp)
        .forEach(file -> lengthsByName.put(file.name(), file.length()));
    Set<Long> stamps = new TreeSet<>();
    for (String name : store.findMissingFiles(lengthsByName)) {
      LOG.error(
          "{} is missing or truncated; keeping the files that it replaced",
          store.getLocation(name));
      store.reportUnreadableChangelogFile(name);
      stamps.add(ObjectNames.parseStamp(name));
    }
    return stamps;
  }

  /**
   * Another head, or a higher fence, would make objects of the published commits look unreachable.
   */
  private void checkPublished(TableStore store) {
    long sequence = store.readHead(head).sequence();
    checkState(
        fence <= sequence, "fence %s exceeds the sequence %s of head %s", fence, sequence, head);
    String publishedHead = store.readMarker(sequence).head();
    checkState(
        publishedHead.equals(head),
        "commit %s has head %s; expected %s",
        sequence,
        publishedHead,
        head);
  }

  private static long hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, StandardCharsets.UTF_8).asLong();
  }
}
