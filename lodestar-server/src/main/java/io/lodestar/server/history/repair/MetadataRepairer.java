package io.lodestar.server.history.repair;

import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.commit.SegmentRepair;
import io.lodestar.history.iceberg.IcebergLocation;
import io.lodestar.history.maintenance.BasePageRecovery;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.maintenance.MetadataChecker;
import io.lodestar.history.maintenance.SegmentRecovery;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.HotLogCopier;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.state.LostObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces one table's missing or damaged metadata after a report, on the controller's leader. */
public final class MetadataRepairer {
  public record Report(UUID tableUuid) {}

  public static final RpcMethod<Report, Empty> REPORT_METADATA =
      RpcMethod.of("history.reportUnreadableMetadata", Report.class, Empty.class, Permission.NODE);

  private static final Logger LOG = LoggerFactory.getLogger(MetadataRepairer.class);

  /** The ratio of the delay after a repair to its duration. Each reads all of the metadata. */
  private static final int DELAY_FACTOR = 10;

  /** A minute with the default tiering interval. */
  public static final int MARKER_CHECK_TICK_COUNT = 12;

  /** With more tables than this rate covers, each marker is read less often. */
  private static final int MAX_MARKER_CHECKS_PER_TICK = 25;

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TableStore store;
  private final Multiset<Long> jobStamps;
  private final Consumer<LostObject> onRepairFailure;
  private final Backoff backoff;

  /** A backup keeps the damaged copy of an object, so those uploaded again still need new names. */
  private final Set<String> namesToReplace = new TreeSet<>();

  private long nextRepairNanos;
  private long polledSequence = -1;
  private long nextMarkerCheckNanos;
  private boolean isReadingMarker;
  private boolean hasReport;
  private boolean hasLostPage;
  private boolean busy;

  public MetadataRepairer(
      LeaderContext context,
      TablePublisher publisher,
      Multiset<Long> jobStamps,
      Consumer<LostObject> onRepairFailure) {
    this.onRepairFailure = onRepairFailure;
    this.context = context;
    this.publisher = publisher;
    this.jobStamps = jobStamps;
    store = publisher.getStore();
    nextRepairNanos = context.getLoop().getNanoTime();
    backoff =
        new Backoff(
            context.getLoop(),
            "Repairing the metadata of table '" + publisher.getTable().name() + "'",
            context.getService().getTickNanos());
  }

  public void addReport() {
    hasReport = true;
  }

  public void poll(Commit commit) {
    if (commit.head().sequence() == 0) {
      // This head has no name, and nothing of it is stored. A report waits for the first commit.
      return;
    }
    pollMarker(commit.head().sequence());
    long startNanos = context.getLoop().getNanoTime();
    if (!hasReport || busy || backoff.isWaiting() || startNanos - nextRepairNanos < 0) {
      return;
    }
    hasReport = false;
    hasLostPage = false;
    busy = true;
    Head head = commit.head();
    long ageMicros = context.getController().getAgeMicros();
    jobStamps.add(head.sequence());
    context
        .runBlocking(() -> planRepair(commit, ageMicros))
        .thenCompose(
            plan ->
                plan.damagedNames().isEmpty()
                    ? CompletableFuture.completedFuture(Empty.INSTANCE)
                    : commitRepair(head, plan))
        .whenComplete(
            (_, failure) -> {
              busy = false;
              hasReport |= failure != null;
              if (failure != null || hasLostPage) {
                onRepairFailure.accept(new LostObject.Metadata());
              }
              if (failure == null) {
                namesToReplace.clear();
              }
              jobStamps.remove(head.sequence());
              long nowNanos = context.getLoop().getNanoTime();
              nextRepairNanos = nowNanos + DELAY_FACTOR * (nowNanos - startNanos);
              backoff.recordOutcome(failure);
            });
  }

  /**
   * No read fails on a lost newest marker: it finds an earlier commit, as a backup does. The next
   * commit writes the marker again, so only that of an idle table is read here.
   */
  private void pollMarker(long sequence) {
    long nowNanos = context.getLoop().getNanoTime();
    long tickNanos = context.getService().getTickNanos();
    int tableCount = context.getController().getMetadata().tables().size();
    int tickCount = Math.max(MARKER_CHECK_TICK_COUNT, tableCount / MAX_MARKER_CHECKS_PER_TICK);
    if (sequence != polledSequence) {
      polledSequence = sequence;
      // The table's id spreads the checks of tables that became idle together, as after an
      // election.
      int phase = publisher.getTable().id() % (tickCount - MARKER_CHECK_TICK_COUNT + 1);
      nextMarkerCheckNanos = nowNanos + (MARKER_CHECK_TICK_COUNT + phase) * tickNanos;
    } else if (nowNanos - nextMarkerCheckNanos >= 0 && !isReadingMarker) {
      nextMarkerCheckNanos = nowNanos + tickCount * tickNanos;
      isReadingMarker = true;
      // The store reports a failure that shows damage.
      context
          .runSmallTask(() -> store.readMarker(sequence))
          .whenComplete((_, _) -> isReadingMarker = false);
    }
  }

  /** Uploads what this node has in memory under its old name, and plans a commit. */
  private HistoryUpdate.RepairMetadata planRepair(Commit commit, long ageMicros)
      throws IOException {
    Head head = commit.head();
    if (DamagedObjects.readIfIntact(store, () -> store.readDocument(commit.headName(), Head.class))
        .isEmpty()) {
      LOG.warn("Repairing {}", store.getLocation(commit.headName()));
      namesToReplace.add(commit.headName());
      store.writeDocument(commit.headName(), head);
    }
    if (DamagedObjects.readIfIntact(store, () -> store.readMarker(head.sequence())).isEmpty()) {
      namesToReplace.add(ObjectNames.getMarkerName(head.sequence()));
      store.writeMarker(commit.createMarker());
    }
    Set<String> damagedNames = MetadataChecker.findDamage(store, head).keySet();
    if (!damagedNames.isEmpty()) {
      for (String name : damagedNames) {
        LOG.warn("Repairing {}", store.getLocation(name));
        namesToReplace.add(name);
        store.rewriteFromCache(name);
      }
      damagedNames = MetadataChecker.findDamage(store, head).keySet();
    }
    Map<String, List<Base>> basesByPage = new TreeMap<>();
    for (Map.Entry<Integer, BasePage.Reference> page : head.basePages().entrySet()) {
      String name = page.getValue().name();
      if (damagedNames.contains(name)) {
        Optional<List<Base>> bases =
            new BasePageRecovery(store, head, page.getKey(), ageMicros).recoverBases();
        if (bases.isPresent()) {
          basesByPage.put(name, bases.get());
        } else {
          LOG.error(
              "Cannot repair {}, since the changes below its bases have expired or are lost; copy it from a backup",
              store.getLocation(name));
          namesToReplace.remove(name);
          page.getValue()
              .listManifests()
              .forEach(manifest -> namesToReplace.remove(manifest.name()));
          hasLostPage = true;
        }
      }
    }
    // The damage may have prevented the relocation after a move of the store.
    namesToReplace.addAll(IcebergLocation.findMovedManifests(store, head, damagedNames));
    var recovery = new SegmentRecovery(store, head);
    List<SegmentRepair> segments = new ArrayList<>(recovery.planRepairs(damagedNames));
    segments.addAll(recovery.planRenames(Sets.difference(namesToReplace, damagedNames)));
    return new HistoryUpdate.RepairMetadata(Set.copyOf(namesToReplace), segments, basesByPage);
  }

  private CompletableFuture<Empty> commitRepair(Head head, HistoryUpdate.RepairMetadata plan) {
    var copier = new HotLogCopier(context, publisher.getTable(), head);
    return Futures.collectAll(
            plan.segments().stream()
                .map(
                    segment ->
                        copier
                            .rewriteRanges(segment.missingRanges())
                            .thenApply(segment::withMissingFiles))
                .toList())
        .thenCompose(
            segments ->
                publisher.submitRepair(
                    new HistoryUpdate.RepairMetadata(
                        plan.damagedNames(), segments, plan.basesByPage())));
  }
}
