package io.lodestar.history.commit;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** What one commit changes. */
public sealed interface HistoryUpdate {
  /** Returns the lowest stamp of the new data files, or {@link Long#MAX_VALUE}. */
  @JsonIgnore
  default long getMinStamp() {
    return getNewFileLengths().keySet().stream()
        .mapToLong(ObjectNames::parseStamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the length of each new data file, by its name. */
  @JsonIgnore
  default Map<String, Long> getNewFileLengths() {
    return switch (this) {
      case AppendFiles append -> getFileLengths(append.files());
      case AppendSegment append -> getFileLengths(append.files());
      case ReplaceSegments replace -> getFileLengths(replace.files());
      case ReplaceFile replace -> getFileLengths(replace.files());
      case RepairMetadata repair ->
          getFileLengths(
              repair.segments().stream().flatMap(segment -> segment.files().stream()).toList());
      case AddBases add -> getBaseFileLengths(add.bases());
      case InsertBases insert -> getBaseFileLengths(insert.bases());
      case ReplaceBases replace -> getBaseFileLengths(replace.bases());
      case RelocateAndApply relocation -> relocation.update().getNewFileLengths();
      case RelocateIceberg _,
          ExpireHistory _,
          StartEpochs _,
          StartCompactions _,
          AbortCompaction _ ->
          Map.of();
    };
  }

  /**
   * Publishes {@code files}, in the order of their acceptance. With no files, the commit only
   * records the table's definition.
   */
  record AppendFiles(List<ChangelogFile> files) implements HistoryUpdate {}

  /**
   * Appends {@code files} with the levels and the age of another table's segment, for a restore.
   */
  record AppendSegment(Segment original, List<ChangelogFile> files) implements HistoryUpdate {}

  /** Records those of {@code compactions} whose segments are in the head and not pinned. */
  record StartCompactions(List<Compaction> compactions) implements HistoryUpdate {}

  /** Ends {@code compaction} without a result, unless it has ended. */
  record AbortCompaction(Compaction compaction) implements HistoryUpdate {}

  /**
   * Replaces adjacent {@code segments} by compacted {@code files} with the same changes, and ends
   * their compaction. The copy of a segment that borrows files keeps its levels, and may keep some
   * of its committed files.
   */
  record ReplaceSegments(List<Segment> segments, List<ChangelogFile> files)
      implements HistoryUpdate {}

  /**
   * Replaces the damaged changelog file {@code name} by {@code files} with the same ranges, and
   * aborts its compaction.
   */
  record ReplaceFile(String name, List<ChangelogFile> files) implements HistoryUpdate {}

  /** Rewrites the Iceberg tables, whose locations are absolute, after the blob store has moved. */
  record RelocateIceberg() implements HistoryUpdate {}

  /** Like {@link RelocateIceberg} and then {@code update}, in one commit. */
  record RelocateAndApply(HistoryUpdate update) implements HistoryUpdate {}

  /**
   * Replaces lost metadata, and writes new manifest lists and {@code metadata.json} files.
   *
   * @param damagedNames the manifests among these are derived again
   * @param basesByPage the bases that remain of each lost page, by its name
   */
  record RepairMetadata(
      Set<String> damagedNames, List<SegmentRepair> segments, Map<String, List<Base>> basesByPage)
      implements HistoryUpdate {}

  /** Records where new epochs start, by bucket. */
  record StartEpochs(SortedMap<Integer, EpochHistory.Start> starts) implements HistoryUpdate {}

  /** Adds {@code bases} and thins the older ones of their buckets. */
  record AddBases(List<Base> bases) implements HistoryUpdate {}

  /**
   * Adds {@code bases}, with their own ages, at any offsets that have not expired. Each replaces a
   * base with the same end offset.
   */
  record InsertBases(List<Base> bases) implements HistoryUpdate {}

  /** Gives the bases with the same buckets and end offsets the files of {@code bases}. */
  record ReplaceBases(List<Base> bases) implements HistoryUpdate {}

  /**
   * Removes what lies below one base of each of some buckets, if it is still older than the
   * retention.
   *
   * @param endOffsets the end offset of the base, by bucket
   */
  record ExpireHistory(SortedMap<Integer, Long> endOffsets) implements HistoryUpdate {}

  private static Map<String, Long> getFileLengths(List<ChangelogFile> files) {
    return files.stream()
        .filter(file -> file.sequence() == 0)
        .collect(Collectors.toMap(ChangelogFile::name, ChangelogFile::length));
  }

  private static Map<String, Long> getBaseFileLengths(List<Base> bases) {
    return bases.stream()
        .flatMap(base -> base.files().stream())
        .collect(Collectors.toMap(Base.BaseFile::name, Base.BaseFile::length));
  }
}
