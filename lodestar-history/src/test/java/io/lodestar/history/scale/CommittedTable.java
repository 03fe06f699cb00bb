package io.lodestar.history.scale;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BasePolicy;
import io.lodestar.history.maintenance.CompactionLayout;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Writes every commit with the production code. Only the data files do not exist. */
final class CommittedTable extends SimulatedTable {
  final TableStore store;
  private final RandomGenerator random = new SplittableRandom(1);
  private Commit commit;

  CommittedTable(Traffic traffic, BlobStore blobs) {
    super(traffic);
    TableInfo table = traffic.createTable();
    store = TestTable.createReader(blobs).getStore().getTable(table.uuid());
    commit = new Commit("", Head.createEmpty(table, Traffic.START_MICROS));
  }

  @Override
  Head getHead() {
    return commit.head();
  }

  @Override
  void appendTieredFiles() {
    commitUpdate(new HistoryUpdate.AppendFiles(traffic.createTieredFiles(tick, newNames())));
  }

  @Override
  void startCompactions(List<Compaction> compactions) {
    commitUpdate(new HistoryUpdate.StartCompactions(compactions));
  }

  @Override
  void finishCompaction(Compaction compaction) {
    List<Segment> segments = compaction.segments();
    commitUpdate(
        new HistoryUpdate.ReplaceSegments(
            segments,
            Traffic.createCompactedFiles(
                CompactionLayout.planFiles(store, segments, OPTIONS.targetFileBytes()),
                segments.stream()
                    .flatMap(input -> store.readIndex(input).getFiles().stream())
                    .toList(),
                newNames())));
  }

  /**
   * Tiers for {@code dayCount} days, six hours at a time, and adds the bases that {@link
   * BasePolicy} asks for. Returns the bytes of the bases that this call has written.
   */
  long runBasePolicy(int dayCount, long rowsPerBucket, int bytesPerRow) {
    long byteCount = 0;
    while (tick < (long) dayCount * Traffic.TICKS_PER_DAY) {
      long fromTick = tick;
      tick += Traffic.TICKS_PER_DAY / 4;
      commitUpdate(
          new HistoryUpdate.AppendFiles(traffic.createDailyFiles(fromTick, tick, newNames())));
      for (List<Integer> buckets :
          BasePolicy.selectBuckets(
              getHead(), OPTIONS, Traffic.getMicros(tick), _ -> false, Integer.MAX_VALUE)) {
        List<Base> bases =
            buckets.stream().map(bucket -> createBase(bucket, rowsPerBucket, bytesPerRow)).toList();
        byteCount += bases.stream().mapToLong(Base::countRows).sum() * bytesPerRow;
        commitUpdate(new HistoryUpdate.AddBases(bases));
      }
    }
    return byteCount;
  }

  void commitUpdate(HistoryUpdate update) {
    long nowMicros = Traffic.getMicros(tick);
    var context =
        new Commit.Context(
            store,
            new UUID(0, 1),
            OPTIONS.baseMinChanges(),
            getHead().table(),
            nowMicros,
            nowMicros,
            random.nextLong());
    commit = Commit.write(getHead(), update, context);
    store.writeMarker(commit.createMarker());
  }

  String getHeadName() {
    return commit.headName();
  }

  ObjectNames newNames() {
    return new ObjectNames(getHead().sequence(), random.nextLong());
  }

  private Base createBase(int bucket, long maxRowCount, int bytesPerRow) {
    long endOffset = getHead().tiered().offsets()[bucket];
    long rowCount = Math.min(maxRowCount, endOffset);
    long byteCount = rowCount * bytesPerRow;
    long fileCount = Math.ceilDiv(byteCount, OPTIONS.targetFileBytes());
    ObjectNames names = newNames();
    return Base.of(
        bucket,
        endOffset,
        getHead().tiered().timestamps()[bucket],
        LongStream.range(0, fileCount)
            .mapToObj(
                part ->
                    new Base.BaseFile(
                        names.newBaseName(),
                        byteCount / fileCount,
                        rowCount / fileCount,
                        endOffset * part / fileCount,
                        endOffset * (part + 1) / fileCount))
            .toList());
  }
}
