package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * Deletes the objects that are stamped below {@code fence} and reachable neither from {@code head}
 * nor from one of {@code pinnedHeads}.
 *
 * <p>The controller issues it only when no such object can be committed any more, and {@code head}
 * has had a marker for longer than a plan lives. Both stay true, so a task that is delayed for any
 * time is still safe. If any metadata cannot be read, nothing is deleted. A later pin needs nothing
 * that the task deletes, because its head is not older than {@code head}.
 */
public record CollectionTask(UUID tableUuid, String head, long fence, List<String> pinnedHeads)
    implements MaintenanceTask {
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
    Iterable<String> garbage =
        Iterables.filter(
            store.listAll(),
            name -> {
              long stamp = ObjectNames.parseStamp(name);
              return stamp != ObjectNames.NO_STAMP
                  && stamp < fence
                  && !reachable.contains(hashName(name));
            });
    Iterables.partition(garbage, DELETE_BATCH_SIZE).forEach(store::delete);
    return Result.EMPTY;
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
