package io.lodestar.history.commit;

import com.google.common.collect.Lists;
import io.lodestar.history.Retention;
import io.lodestar.history.iceberg.IcebergWriter;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.SegmentIndex;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Derives the segments and compactions of a commit from its parent's. */
final class SegmentEditor {
  /** The fields of a {@link Segment} that do not follow from its files. */
  private record Attributes(
      boolean compacted,
      int level,
      int compactionLevel,
      long createdMicros,
      long clusterAgeMicros) {
    static Attributes of(Segment segment) {
      return new Attributes(
          segment.compacted(),
          segment.level(),
          segment.compactionLevel(),
          segment.createdMicros(),
          segment.clusterAgeMicros());
    }

    /** With 0, the segment gets the age of this commit. */
    Attributes withClusterAge(long newMicros) {
      return new Attributes(compacted, level, compactionLevel, createdMicros, newMicros);
    }
  }

  private final Commit.Context context;
  private final TableStore store;
  private final ObjectNames names;
  private final IcebergWriter iceberg;
  private final long sequence;
  private final List<Segment> segments;
  private final List<Compaction> compactions;
  private Frontier tiered;

  SegmentEditor(Head parent, Commit.Context context, ObjectNames names, IcebergWriter iceberg) {
    this.context = context;
    this.names = names;
    this.iceberg = iceberg;
    store = context.store();
    sequence = parent.sequence() + 1;
    segments = new ArrayList<>(parent.segments());
    compactions = new ArrayList<>(parent.compactions());
    tiered = parent.tiered();
  }

  List<Segment> getSegments() {
    return List.copyOf(segments);
  }

  List<Compaction> getCompactions() {
    return List.copyOf(compactions);
  }

  Frontier getTiered() {
    return tiered;
  }

  void appendFiles(List<ChangelogFile> files) {
    appendSegment(files, new Attributes(/* compacted= */ false, 0, 0, context.nowMicros(), 0));
  }

  void appendSegment(Segment original, List<ChangelogFile> files) {
    appendSegment(files, Attributes.of(original).withClusterAge(0));
  }

  private void appendSegment(List<ChangelogFile> files, Attributes attributes) {
    if (!files.isEmpty()) {
      tiered = tiered.advance(files);
      segments.add(writeSegment(assignSequence(files), tiered, attributes));
      mergeSegments();
    }
  }

  /** A commit since the selection may have merged the segments; they are then selected again. */
  void startCompaction(Compaction selected) {
    int start = findStart(selected.segments());
    if (start >= 0
        && Collections.disjoint(
            Compaction.listPinnedIndexes(compactions), listIndexes(selected.segments()))) {
      compactions.add(new Compaction(sequence, selected.segments(), selected.outputLevel()));
    }
  }

  /** The indexes keep their names, by which compactions find their segments. */
  void rewriteManifests(Predicate<String> isSelected) {
    segments.replaceAll(
        segment ->
            isSelected.test(segment.manifest().name())
                ? segment.withManifest(
                    iceberg.writeChangelogManifest(store.readIndex(segment).getFiles()))
                : segment);
  }

  void repairSegments(SegmentRepair repair) {
    List<String> lostIndexes = listIndexes(repair.segments());
    int start = findStart(repair.segments());
    if (start < 0) {
      throw new CommitConflictException(lostIndexes + " are no longer in the head");
    }
    compactions.removeIf(
        compaction -> !Collections.disjoint(listIndexes(compaction.segments()), lostIndexes));
    segments.subList(start, start + lostIndexes.size()).clear();
    if (!repair.files().isEmpty()) {
      segments.add(
          start,
          writeSegment(
              assignSequence(repair.files()),
              repair.computeEnd(),
              Attributes.of(repair.segments().getLast())));
    }
  }

  void abortCompaction(Compaction aborted) {
    compactions.removeIf(aborted::equals);
  }

  void replaceSegments(List<Segment> inputs, List<ChangelogFile> files) {
    int start = findStart(inputs);
    if (start < 0) {
      throw new CommitConflictException(
          "the segments from " + inputs.getFirst().index() + " on are no longer in the head");
    }
    // With equal counts and the contiguity that the index checks, the offsets are the same.
    if (!Arrays.equals(
        countChangesByBucket(streamFiles(inputs)), countChangesByBucket(files.stream()))) {
      throw new CommitConflictException(
          "the compacted files hold other changes than the segments from "
              + inputs.getFirst().index());
    }
    Optional<Compaction> compaction =
        compactions.stream().filter(started -> started.segments().equals(inputs)).findAny();
    compaction.ifPresent(compactions::remove);
    Segment first = segments.get(start);
    Segment replacement =
        writeSegment(
            assignSequence(files),
            store.readFrontier(inputs.getLast()),
            first.borrowsFiles()
                ? Attributes.of(first)
                : new Attributes(
                    /* compacted= */ true,
                    first.compacted() ? first.level() : 0,
                    compaction.map(Compaction::outputLevel).orElse(0),
                    first.createdMicros(),
                    inputs.getLast().clusterAgeMicros()));
    segments.subList(start, start + inputs.size()).clear();
    segments.add(start, replacement);
    mergeSegments();
  }

  void replaceFile(String name, List<ChangelogFile> replacements) {
    Segment segment =
        store
            .findSegmentOfFile(segments, name)
            .orElseThrow(() -> new CommitConflictException(name + " is no longer in the head"));
    SegmentIndex index = store.readIndex(segment);
    int fileIndex = index.getFileNames().indexOf(name);
    List<ChangelogFile> files = new ArrayList<>(index.getFiles());
    List<FileRange> expectedRanges = files.remove(fileIndex).ranges();
    if (!replacements.stream()
        .flatMap(file -> file.ranges().stream())
        .toList()
        .equals(expectedRanges)) {
      throw new CommitConflictException(
          "the replacements of " + name + " have other offsets or timestamps");
    }
    files.addAll(fileIndex, assignSequence(replacements));
    compactions.removeIf(
        compaction -> listIndexes(compaction.segments()).contains(segment.index()));
    segments.set(
        segments.indexOf(segment),
        writeSegment(files, store.readFrontier(segment), Attributes.of(segment)));
  }

  /** Removes the oldest segments that are wholly below {@code earliestOffsets} and not pinned. */
  void removeSegmentsBelow(long[] earliestOffsets) {
    if (Arrays.stream(earliestOffsets).allMatch(offset -> offset == 0)) {
      return;
    }
    int count = segments.size() - store.findSegmentsAbove(segments, earliestOffsets).size();
    for (Compaction compaction : compactions) {
      count = Math.min(count, findStart(compaction.segments()));
    }
    segments.subList(0, count).clear();
  }

  private int findStart(List<Segment> run) {
    return Collections.indexOfSubList(listIndexes(segments), listIndexes(run));
  }

  private static List<String> listIndexes(List<Segment> run) {
    return Lists.transform(run, Segment::index);
  }

  private void mergeSegments() {
    SegmentMergePolicy.mergeSegments(
        segments,
        compactions,
        Retention.of(context.table()),
        inputs ->
            writeSegment(
                streamFiles(inputs).toList(),
                store.readFrontier(inputs.getLast()),
                Attributes.of(inputs.getFirst())
                    .withClusterAge(inputs.getLast().clusterAgeMicros())));
  }

  private Segment writeSegment(List<ChangelogFile> files, Frontier end, Attributes attributes) {
    SegmentIndex.Encoded index = SegmentIndex.encode(files, end);
    String indexName = names.newMetadataName("index");
    store.getBlobStore().write(store.getBlobName(indexName), index.bytes());
    List<FileRange> ranges = files.stream().flatMap(file -> file.ranges().stream()).toList();
    return new Segment(
        indexName,
        index.frontierLength(),
        iceberg.writeChangelogManifest(files),
        attributes.compacted(),
        attributes.level(),
        attributes.createdMicros(),
        files.stream().mapToLong(ChangelogFile::length).sum(),
        ranges.size(),
        ranges.stream().mapToLong(FileRange::minTimestamp).min().orElseThrow(),
        ranges.stream().mapToLong(FileRange::maxTimestamp).max().orElseThrow(),
        attributes.compactionLevel(),
        files.stream()
            .filter(file -> ObjectNames.isBorrowed(file.name()))
            .mapToLong(ChangelogFile::length)
            .sum(),
        attributes.clusterAgeMicros() > 0
            ? attributes.clusterAgeMicros()
            : context.clusterAgeMicros());
  }

  private Stream<ChangelogFile> streamFiles(List<Segment> inputs) {
    return inputs.stream().flatMap(input -> store.readIndex(input).getFiles().stream());
  }

  private List<ChangelogFile> assignSequence(List<ChangelogFile> files) {
    return files.stream()
        .map(file -> file.sequence() == 0 ? file.withSequence(sequence) : file)
        .toList();
  }

  private long[] countChangesByBucket(Stream<ChangelogFile> files) {
    long[] counts = new long[tiered.offsets().length];
    files
        .flatMap(file -> file.ranges().stream())
        .forEach(range -> counts[range.bucket()] += range.countChanges());
    return counts;
  }
}
