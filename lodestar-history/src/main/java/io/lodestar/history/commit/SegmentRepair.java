package io.lodestar.history.commit;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Segment;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of one segment that replaces adjacent {@code segments} whose range indexes are lost.
 *
 * @param start the end of the preceding segment
 * @param missingRanges the changes that {@code files} lack, which must come from the WAL
 */
public record SegmentRepair(
    List<Segment> segments,
    Frontier start,
    List<ChangelogFile> files,
    List<OffsetRange> missingRanges) {
  /** {@code newFiles} hold the {@link #missingRanges}. */
  public SegmentRepair withMissingFiles(List<ChangelogFile> newFiles) {
    return new SegmentRepair(
        segments, start, Stream.concat(files.stream(), newFiles.stream()).toList(), List.of());
  }

  public Frontier computeEnd() {
    var end = new Frontier(start.offsets().clone(), start.timestamps().clone());
    for (ChangelogFile file : files) {
      for (FileRange range : file.ranges()) {
        if (range.endOffset() > end.offsets()[range.bucket()]) {
          end.offsets()[range.bucket()] = range.endOffset();
          end.timestamps()[range.bucket()] = range.maxTimestamp();
        }
      }
    }
    return end;
  }
}
