package io.lodestar.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.IndexCursor;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rebuilds an index from each source while hot keys take updates, and compares it with the replay.
 */
final class RebuildTest {
  private static final Map<String, String> PEER_COPY_SETTINGS = Map.of("index.peer-copy-rows", "0");

  private static final int LARGE_ROW_COUNT = 400;

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Workload workload;
  private RandomLoad load;
  private SimulatedNode follower;

  /** The rows of one shop have adjacent sort keys. */
  private int shopCount = 5;

  private int noteLength = 8000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void fillsEmptyReplicaFromHistory(long seed) {
    startCluster(seed);
    follower.replaceDisk(new MemoryDisk());
    follower.start();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void replaysColdChangesIntoOldIndex(long seed) {
    startCluster(seed);
    long endOffset = getBucket(follower).getEndOffset();
    follower.stopGracefully();
    cluster.pollUntil("the follower has stopped", () -> !follower.isRunning());
    waitUntilHotLogStartsAfter(endOffset + 20);
    follower.start();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resumesCopyFromPeersWhileBlobStoreIsDown(long seed) {
    startCluster(seed);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    follower.replaceDisk(new MemoryDisk());
    follower.start();
    cluster.pollUntil(
        "the rebuild starts",
        () -> !follower.listBuckets().isEmpty() && !getBucket(follower).isReady());
    // At the configured rate the copy takes 12 s, so it can only finish by resuming.
    int resetCount = 0;
    for (; !getBucket(follower).isReady(); resetCount++) {
      assertThat(resetCount).as("connection resets before the index is ready").isLessThan(40);
      simulation.runFor(Duration.ofSeconds(4));
      simulation.getNetwork().resetConnections(follower.getHostName(), 1.0);
    }
    assertThat(resetCount).isGreaterThan(1);
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void repairsCorruptIndexOfLeader(long seed) throws IOException {
    startCluster(seed);
    SimulatedNode leader = cluster.findLeader(workload.getGroupId(0)).orElseThrow();
    MemoryDisk disk = leader.getDisk();
    for (Path file : disk.listAllFiles()) {
      if (file.toString().endsWith(".run") && disk.readFile(file).length > 0) {
        disk.flipBit(file, 8L * (disk.readFile(file).length / 2));
      }
    }
    // Overwriting the rows reads their before-images, which do not fit in the cache.
    writeLargeRows();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resumesCopyAfterPowerLossesOfReceiver(long seed) {
    startPeerCopy(seed);
    cutPowerUntilIndexIsCopied();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void commitsNoRangeAfterFailedWrite(int failingWriteNumber) {
    startPeerCopy(failingWriteNumber);
    var writeCount = new AtomicInteger();
    follower
        .getDisk()
        .setFaultInjector(
            (operation, path) -> {
              if (operation == MemoryDisk.Operation.WRITE
                  && path.toString().endsWith(".run")
                  && writeCount.incrementAndGet() == failingWriteNumber) {
                throw new IOException("injected failure of a write to " + path);
              }
            });

    cluster.pollUntil("the copy ends", this::hasCopiedIndex);

    assertThat(writeCount.get()).isGreaterThan(failingWriteNumber);
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resumesLoadFromHistoryAfterPowerLosses(long seed) {
    startCluster(seed);
    follower.replaceDisk(new MemoryDisk());
    follower.start();
    simulation.runFor(Duration.ofSeconds(3));
    follower.kill();
    // Some of these rows are loaded already, and others are still to come.
    writeLargeRows(item -> item % 50 == 0 ? Operation.Kind.DELETE : Operation.Kind.UPSERT);
    follower.start();

    cutPowerUntilIndexIsCopied();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deletesOldIndexIfCopyNeedsItsSpace(long seed) {
    shopCount = LARGE_ROW_COUNT;
    startCluster(seed, PEER_COPY_SETTINGS);
    writeLargeRows();
    long endOffset = getBucket(follower).getEndOffset();
    follower.stopGracefully();
    cluster.pollUntil("the follower has stopped", () -> !follower.isRunning());
    waitUntilHotLogStartsAfter(endOffset + 20);
    load.stop();
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    follower.getDisk().setCapacityBytes(follower.getDisk().getUsedBytes() + (1 << 20));

    follower.start();

    cluster.pollUntil(
        "the copy ends", () -> hasCopiedIndex() && getBucket(follower).getEndOffset() > endOffset);
    follower.getDisk().setCapacityBytes(Long.MAX_VALUE);
    verifyRebuild();
  }

  /** At the configured rate, the 16 MB of plain rows would take a minute. */
  @Test
  void copiesCompressedRangesAcrossPowerLoss() {
    noteLength = 40_000;
    startPeerCopy(1);
    simulation.runFor(Duration.ofSeconds(5));
    follower.cutPower(false);
    follower.start();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(hasCopiedIndex()).isTrue();
    verifyRebuild();
  }

  @Test
  void replayOutpacesWritesAboveTheRebuildRate() {
    startCluster(1);
    follower.replaceDisk(new MemoryDisk());
    follower.start();
    for (int round = 0; !hasCopiedIndex(); round++) {
      assertThat(round).as("seconds before the index is ready").isLessThan(30);
      // 6 MB of changes, with their before-images.
      writeLargeRows();
      simulation.runFor(Duration.ofSeconds(1));
    }
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsStagedRangesWhileSourcesRestart(long seed) {
    shopCount = LARGE_ROW_COUNT;
    startCluster(seed, PEER_COPY_SETTINGS);
    // If tiering passed the first range's offset, the replay would need the blob store.
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    restartFollowerOnEmptyDisk();
    List<Path> stagedFiles = restartSourcesDuringCopy();
    assertThat(listLargeRunFiles(follower)).containsAll(stagedFiles);
    verifyRebuild();
  }

  @Test
  void keepsStagedRangeAfterLogCut() {
    checkStagedRangeSurvivesLogCut(/* isBlobStoreDown= */ false);
  }

  @Test
  void copiesStagedRangeAgainAfterLogCutWhileBlobStoreIsDown() {
    checkStagedRangeSurvivesLogCut(/* isBlobStoreDown= */ true);
  }

  /** Tiering may pass the first range's offset before the outage, so the copy may start over. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void completesCopyIfBlobStoreFailsAndSourcesRestart(long seed) {
    startPeerCopy(seed);
    restartSourcesDuringCopy();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resurrectsNoRowThatWasDeletedBetweenRanges(long seed) {
    startPeerCopy(seed);
    simulation.runFor(Duration.ofSeconds(7));
    follower.kill();
    List<Path> earlierFiles = listLargeRunFiles(follower);

    // The sources merge the rows and their tombstones away, and cut the deletes from their logs.
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    writeLargeRows(item -> item % 2 == 0 ? Operation.Kind.DELETE : Operation.Kind.UPSERT);
    long deleteEndOffset =
        getBucket(cluster.findLeader(workload.getGroupId(0)).orElseThrow()).getEndOffset();
    for (int round = 0; round < 3; round++) {
      writeLargeRows(item -> item % 2 == 0 ? Operation.Kind.DELETE : Operation.Kind.UPSERT);
    }
    waitUntilHotLogStartsAfter(deleteEndOffset);

    follower.start();
    // Afterwards, the replay's flushes and merges replace the ranges.
    cluster.pollUntil(
        "the copy continues", () -> !earlierFiles.containsAll(listLargeRunFiles(follower)));
    assertThat(listLargeRunFiles(follower)).contains(earlierFiles.getFirst());
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void completesCopyFromSourceWithDamagedBlock(long seed) throws IOException {
    startPeerCopy(seed);
    damageLargestRun(cluster.getNode(follower.getId() % 3 + 1));
    cluster.pollUntil("the copy ends", this::hasCopiedIndex);
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void copiesOnlyKeyRangeOfDamagedBlock(long seed) throws IOException {
    shopCount = LARGE_ROW_COUNT;
    startCluster(seed);
    SimulatedNode leader = cluster.findLeader(workload.getGroupId(0)).orElseThrow();
    // No scan reads the output of an unfinished merge.
    cluster.pollUntil(
        "all large run files are in use",
        () ->
            listLargeRunFiles(leader).stream().mapToLong(file -> getFileSize(leader, file)).sum()
                <= getBucket(leader).getReadyIndex().getDiskBytes());
    Path damagedFile = damageLargestRun(leader);
    var failure = new CompletableFuture<Throwable>();
    try (IndexCursor cursor = getBucket(leader).getReadyIndex().openSnapshot(KeyRange.ALL)) {
      cursor.readBatch(
          Integer.MAX_VALUE,
          new IndexCursor.Callback() {
            @Override
            public void onBatch(RowBatch rows, boolean isLast) {
              throw new AssertionError("the damage was not found");
            }

            @Override
            public void onFailure(Throwable cause) {
              failure.complete(cause);
            }
          });
      simulation.runUntil("the scan fails", SimulatedCluster.TIMEOUT, failure::isDone);
    }
    assertThat(getBucket(leader).isReady()).isFalse();

    // A whole copy takes 12 s at the configured rate.
    simulation.runUntil(
        "the range is repaired", Duration.ofSeconds(2), () -> getBucket(leader).isReady());
    assertThat(listLargeRunFiles(leader)).contains(damagedFile);
    leader.cutPower(false);
    leader.start();
    verifyRebuild();
  }

  private void checkStagedRangeSurvivesLogCut(boolean isBlobStoreDown) {
    startPeerCopy(1);
    simulation.runFor(Duration.ofSeconds(7));
    follower.kill();
    Path stagedFile = listLargeRunFiles(follower).getFirst();
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    waitUntilHotLogStartsAfter(
        getBucket(cluster.findLeader(workload.getGroupId(0)).orElseThrow()).getEndOffset());
    load.stop();
    cluster.getBlobs().setFaultInjector((_, _) -> isBlobStoreDown);

    follower.start();
    cluster.pollUntil("the copy ends", this::hasCopiedIndex);

    assertThat(listLargeRunFiles(follower).contains(stagedFile))
        .as("whether the first staged range is kept, which needs its later changes from history")
        .isEqualTo(!isBlobStoreDown);
    verifyRebuild();
  }

  /** Empties the follower's disk, and fails the blob store so that only peers can supply rows. */
  private void startPeerCopy(long seed) {
    shopCount = LARGE_ROW_COUNT;
    startCluster(seed, PEER_COPY_SETTINGS);
    restartFollowerOnEmptyDisk();
    cluster.getBlobs().setFaultInjector((_, _) -> true);
  }

  private void restartFollowerOnEmptyDisk() {
    follower.replaceDisk(new MemoryDisk());
    follower.start();
    cluster.pollUntil("the copy starts", () -> !listLargeRunFiles(follower).isEmpty());
  }

  /** Waits for the end of the copy, and returns the files that were staged during the outage. */
  @CanIgnoreReturnValue
  private List<Path> restartSourcesDuringCopy() {
    simulation.runFor(Duration.ofSeconds(6));
    List<SimulatedNode> sources =
        cluster.getNodes().stream().filter(node -> !node.equals(follower)).toList();
    sources.forEach(SimulatedNode::kill);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(hasCopiedIndex()).isFalse();
    List<Path> stagedFiles = listLargeRunFiles(follower);
    assertThat(stagedFiles).isNotEmpty();

    sources.forEach(SimulatedNode::start);
    cluster.pollUntil("the copy ends", this::hasCopiedIndex);
    return stagedFiles;
  }

  /** A copy takes 12 s at the configured rate, so it can only finish by resuming. */
  private void cutPowerUntilIndexIsCopied() {
    int restartCount = 0;
    for (; !hasCopiedIndex(); restartCount++) {
      assertThat(restartCount).as("restarts before the index is ready").isLessThan(8);
      follower.cutPower(false);
      follower.start();
      simulation.runFor(Duration.ofSeconds(7));
    }
    assertThat(restartCount).isGreaterThan(1);
  }

  private boolean hasCopiedIndex() {
    return !follower.listBuckets().isEmpty()
        && getBucket(follower).isReady()
        && getBucket(follower).getEndOffset() > LARGE_ROW_COUNT;
  }

  @CanIgnoreReturnValue
  private static Path damageLargestRun(SimulatedNode node) throws IOException {
    Path file =
        Collections.max(
            listLargeRunFiles(node), Comparator.comparingLong(each -> getFileSize(node, each)));
    node.getDisk().flipBit(file, 8 * 1000);
    return file;
  }

  /** A compressed range of half-deleted rows has about 80 kB, and a symbol table 33 kB. */
  private static List<Path> listLargeRunFiles(SimulatedNode node) {
    return node.getDisk().listAllFiles().stream()
        .filter(file -> file.toString().endsWith(".run") && getFileSize(node, file) > 40_000)
        .sorted()
        .toList();
  }

  private static long getFileSize(SimulatedNode node, Path path) {
    try (DiskFile file = node.getDisk().openFile(path)) {
      return file.getSize();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startCluster(long seed) {
    startCluster(seed, Map.of());
  }

  private void startCluster(long seed, Map<String, String> overrides) {
    Map<String, String> settings =
        new TreeMap<>(Map.of("wal.retained-size", "0", "index.rebuild-rate", "256KiB"));
    settings.putAll(overrides);
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 3, settings);
    workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    load = new RandomLoad(simulation, workload, RandomLoad.Shape.DEFAULT);
    writeLargeRows();
    waitUntilHotLogStartsAfter(LARGE_ROW_COUNT);
    SimulatedNode leader = cluster.findLeader(workload.getGroupId(0)).orElseThrow();
    follower = cluster.getNode(leader.getId() % 3 + 1);
  }

  private void writeLargeRows() {
    writeLargeRows(_ -> Operation.Kind.UPSERT);
  }

  private void writeLargeRows(IntFunction<Operation.Kind> kinds) {
    RecordingClient client = workload.addClient(SimulatedCluster.TIMEOUT);
    for (int item = 0; item < LARGE_ROW_COUNT; item++) {
      client.write(
          new Operation(
              kinds.apply(item),
              new ItemKey(1000 + item % shopCount, item),
              item,
              "x".repeat(noteLength)));
    }
    cluster.pollUntil("the large rows are written", () -> client.getPendingCount() == 0);
  }

  private void waitUntilHotLogStartsAfter(long offset) {
    cluster.pollUntil(
        "the hot logs start after offset " + offset,
        () ->
            cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .allMatch(bucket -> bucket.getChangelog().getHotStartOffset() > offset));
  }

  private void verifyRebuild() {
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.awaitHealthy();
    load.stop();
    workload.verify();
  }

  private static Bucket getBucket(SimulatedNode node) {
    return node.listBuckets().getFirst();
  }
}
