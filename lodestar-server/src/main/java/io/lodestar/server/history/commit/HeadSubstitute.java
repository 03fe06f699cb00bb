package io.lodestar.server.history.commit;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.iceberg.IcebergTables;
import io.lodestar.history.maintenance.EarlierCommits;
import io.lodestar.history.maintenance.SegmentRecovery;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.server.history.state.CollectionProgress;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.TableHistory;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Stands in for a published head that is lost: {@code parent} is an earlier one with the lost
 * sequence, and {@code files} have the changes between the two, from the hot logs.
 */
record HeadSubstitute(Head parent, List<ChangelogFile> files) {
  static CompletableFuture<HeadSubstitute> prepare(
      LeaderContext context, TablePublisher publisher) {
    TableInfo table = publisher.getTable();
    TableHistory state = publisher.getState();
    Marker lost = state.getPublished();
    long nowMicros = context.getTimeMicros();
    // The new generation rules out that this node merely has an outdated copy of the store.
    return context
        .getGenerations()
        .advanceGeneration()
        .thenCompose(
            _ ->
                context.runBlocking(
                    () ->
                        new EarlierCommits(publisher.getStore(), lost.sequence())
                            .findIntactHead()
                            .orElseGet(() -> Head.createEmpty(table, nowMicros))))
        .thenCompose(
            earlier -> {
              checkState(
                  !mayBeCollected(context, state.getCollection(), earlier),
                  "commit %s, the newest intact one, is being collected",
                  earlier.sequence());
              Head parent =
                  earlier.createSubstitute(lost.sequence(), addLostEpochs(earlier, state));
              return context
                  .propose(
                      new HistoryCommand.AdvanceCollection(table.id(), CollectionProgress.INITIAL))
                  .thenCompose(
                      _ ->
                          new HotLogCopier(context, table, parent)
                              .rewriteRanges(
                                  SegmentRecovery.listRanges(
                                      earlier.tiered().offsets(), lost.tieredOffsets())))
                  .thenApply(
                      files ->
                          new HeadSubstitute(
                              files.isEmpty()
                                  ? parent
                                  : markLostCommits(context, publisher, parent),
                              files));
            })
        .exceptionally(
            failure -> {
              throw new RpcException(
                  RpcError.UNAVAILABLE,
                  "%s is missing or damaged, and its repair failed: %s"
                      .formatted(
                          publisher.getStore().getLocation(lost.head()),
                          RpcException.from(failure).getMessage()));
            });
  }

  /** The id is that of no commit, so that a stream which has read a lost one cannot continue. */
  private static Head markLostCommits(LeaderContext context, TablePublisher publisher, Head head) {
    long id = IcebergTables.getSnapshotId(publisher.getStore(), -head.sequence());
    return head.withIcebergTables(
        head.changelogTable().withLostCommits(head.sequence(), context.getTimeMicros() / 1000, id),
        head.snapshotTable(),
        head.basesTable());
  }

  /**
   * Returns whether an earlier leader may have issued a task that deletes objects of {@code head}.
   */
  private static boolean mayBeCollected(
      LeaderContext context, CollectionProgress collection, Head head) {
    String keptHead = collection.head();
    return keptHead != null
        && ObjectNames.parseStamp(keptHead) > head.sequence()
        && context.getController().getAgeMicros() - collection.startAgeMicros()
            >= TimeUnit.MICROSECONDS.convert(context.getOptions().planLifetime());
  }

  /** The end of {@code head} is the only known lower bound of the start of a later epoch. */
  private static EpochHistory addLostEpochs(Head head, TableHistory state) {
    SortedMap<Integer, EpochHistory.Start> starts = new TreeMap<>();
    for (int bucket = 0; bucket < head.table().bucketCount(); bucket++) {
      if (state.getEpoch(bucket) > EpochHistory.getFirstEpoch(head.table())) {
        starts.put(
            bucket,
            new EpochHistory.Start(
                state.getEpoch(bucket),
                head.epochs() == null ? 0 : head.tiered().offsets()[bucket]));
      }
    }
    return head.listEpochs().withStarts(starts);
  }
}
