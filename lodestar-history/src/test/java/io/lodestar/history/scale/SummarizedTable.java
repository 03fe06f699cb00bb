package io.lodestar.history.scale;

import io.lodestar.history.Retention;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.commit.SegmentMergePolicy;
import io.lodestar.history.maintenance.CompactionLayout;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs {@link CompactionPolicy} and {@link SegmentMergePolicy} on segments whose counts are
 * computed and not stored, since 18 months have 9 million commits and up to 80 billion tiered
 * ranges.
 */
final class SummarizedTable extends SimulatedTable {
  /** The changes tiered in {@code (fromTick, toTick]}: one commit's, or one compaction's. */
  private record Run(long fromTick, long toTick) {}

  private final List<Segment> segments = new ArrayList<>();

  /** The oldest segments, on which neither policy acts any more. Omitting them saves time. */
  private final List<Segment> fullSegments = new ArrayList<>();

  private final List<Compaction> compactions = new ArrayList<>();
  private final Map<String, List<Run>> runsByIndex = new HashMap<>();
  private final Head head;
  private long nameCount;
  private int maxSegmentCount;

  SummarizedTable(Traffic traffic) {
    super(traffic);
    Head empty = Head.createEmpty(traffic.createTable(), Traffic.START_MICROS);
    head =
        new Head(
            0,
            empty.table(),
            empty.earliestOffsets(),
            empty.tiered(),
            segments,
            empty.basePages(),
            empty.baseSummaries(),
            empty.changelogTable(),
            empty.snapshotTable(),
            empty.basesTable(),
            empty.epochs(),
            compactions,
            /* cutLogId= */ null);
  }

  @Override
  Head getHead() {
    return head;
  }

  int getMaxSegmentCount() {
    return maxSegmentCount;
  }

  @Override
  List<Segment> listSegments() {
    return Stream.concat(fullSegments.stream(), segments.stream()).toList();
  }

  @Override
  void appendTieredFiles() {
    if (tick % Traffic.TICKS_PER_DAY == 0) {
      setFullSegmentsAside();
    }
    double changeCount =
        countChanges(tick - Traffic.TICKS_PER_ROUND, tick) / Traffic.TICKS_PER_ROUND;
    long rangeCount =
        Math.clamp((long) changeCount, 1, traffic.bucketCount() / Traffic.TICKS_PER_ROUND);
    segments.add(
        createSegment(
            List.of(new Run(tick - 1, tick)),
            Math.min(rangeCount, traffic.nodeCount() / Traffic.TICKS_PER_ROUND),
            rangeCount,
            (long) (changeCount * Traffic.BYTES_PER_CHANGE),
            /* compacted= */ false,
            0));
    mergeSegments();
    maxSegmentCount = Math.max(maxSegmentCount, fullSegments.size() + segments.size());
  }

  @Override
  void startCompactions(List<Compaction> started) {
    compactions.addAll(started);
  }

  @Override
  void finishCompaction(Compaction compaction) {
    compactions.remove(compaction);
    List<Segment> inputs = compaction.segments();
    List<Run> runs = removeRuns(inputs);
    var run = new Run(runs.getFirst().fromTick(), runs.getLast().toTick());
    long fileCount = 0;
    long rangeCount = 0;
    for (long from = run.fromTick(); from < run.toTick(); ) {
      long to = Math.min(run.toTick(), (from / Traffic.TICKS_PER_DAY + 1) * Traffic.TICKS_PER_DAY);
      long changeCount = Math.max(1, (long) countChanges(from, to));
      fileCount += Math.ceilDiv(changeCount * Traffic.BYTES_PER_CHANGE, OPTIONS.targetFileBytes());
      rangeCount += Math.min(changeCount, traffic.bucketCount());
      from = to;
    }
    Segment first = inputs.getFirst();
    int start = segments.indexOf(first);
    segments.subList(start, start + inputs.size()).clear();
    segments.add(
        start,
        createSegment(
                List.of(run),
                fileCount,
                rangeCount,
                countBytes(inputs),
                /* compacted= */ true,
                compaction.outputLevel())
            .withLevel(first.compacted() ? first.level() : 0));
    mergeSegments();
  }

  /** Commits the present segments, with the files that {@link CompactionLayout} gives them. */
  CommittedTable commitSegments(BlobStore blobs) {
    var table = new CommittedTable(traffic, blobs);
    table.tick = tick;
    // The files of the next few segments are generated while one is committed.
    var prepared = new ArrayDeque<CompletableFuture<HistoryUpdate>>();
    for (Segment segment : listSegments()) {
      prepared.add(
          CompletableFuture.supplyAsync(
              () -> new HistoryUpdate.AppendSegment(segment, createFiles(segment))));
      if (prepared.size() > 3) {
        table.commitUpdate(prepared.remove().join());
      }
    }
    prepared.forEach(update -> table.commitUpdate(update.join()));
    return table;
  }

  private List<ChangelogFile> createFiles(Segment segment) {
    var names = new ObjectNames(0, Long.parseLong(segment.index()));
    List<ChangelogFile> files = new ArrayList<>();
    for (Run run : runsByIndex.get(segment.index())) {
      if (segment.compacted()) {
        List<ChangelogFile> inputs = traffic.createDailyFiles(run.fromTick(), run.toTick(), names);
        var layout = new CompactionLayout(OPTIONS.targetFileBytes());
        layout.addFiles(inputs);
        files.addAll(Traffic.createCompactedFiles(layout.divideIntoFiles(), inputs, names));
      } else {
        files.addAll(traffic.createTieredFiles(run.toTick(), names));
      }
    }
    return files;
  }

  private void setFullSegmentsAside() {
    long maxCreatedMicros = Traffic.getMicros(tick - 10L * Traffic.TICKS_PER_DAY);
    while (segments.size() > 1
        && segments.getFirst().isFinal()
        && SegmentMergePolicy.isFull(segments.getFirst())
        && segments.get(1).createdMicros() < maxCreatedMicros) {
      fullSegments.add(segments.removeFirst());
    }
  }

  private void mergeSegments() {
    SegmentMergePolicy.mergeSegments(
        segments,
        compactions,
        Retention.FOREVER,
        inputs ->
            createSegment(
                    removeRuns(inputs),
                    inputs.stream().mapToLong(input -> input.manifest().countFiles()).sum(),
                    inputs.stream().mapToLong(Segment::rangeCount).sum(),
                    countBytes(inputs),
                    inputs.getFirst().compacted(),
                    0)
                .withLevel(inputs.getFirst().level()));
  }

  private List<Run> removeRuns(List<Segment> inputs) {
    return inputs.stream().flatMap(input -> runsByIndex.remove(input.index()).stream()).toList();
  }

  private double countChanges(long fromTick, long toTick) {
    return traffic.countChanges(Traffic.getMicros(toTick))
        - traffic.countChanges(Traffic.getMicros(fromTick));
  }

  private Segment createSegment(
      List<Run> runs,
      long fileCount,
      long rangeCount,
      long byteCount,
      boolean compacted,
      int compactionLevel) {
    String index = Long.toString(nameCount++);
    runsByIndex.put(index, runs);
    long fromTick = runs.getFirst().fromTick();
    long minTimestamp = Traffic.getMicros(fromTick + 1 - Traffic.TICKS_PER_ROUND);
    long maxTimestamp = Traffic.getMicros(runs.getLast().toTick()) - 1;
    int minDay = ChangelogFile.getDay(minTimestamp);
    int maxDay = ChangelogFile.getDay(maxTimestamp);
    return new Segment(
        index,
        0,
        new Manifest("", 0, 0, 0, Math.toIntExact(fileCount), 0, 0, 0, minDay, maxDay),
        compacted,
        0,
        Traffic.getMicros(fromTick + 1),
        byteCount,
        Math.toIntExact(rangeCount),
        minTimestamp,
        maxTimestamp,
        compactionLevel,
        0,
        0);
  }
}
