package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * The changelog files between two frontiers: one range index and one Iceberg manifest.
 *
 * @param index the name of its {@link SegmentIndex}
 * @param frontierLength the length of the index's prefix that holds the end frontier
 * @param compacted false for files as the buckets' leaders wrote them
 * @param level how many rounds of merging produced it
 * @param createdMicros when its oldest part was committed
 * @param byteCount the total length of its files
 * @param compactionLevel how often its changes were compacted, if they are to be compacted again; *
 *     0 for a tiered or a final segment
 * @param borrowedByteCount the length of the files that a restore has yet to copy
 * @param clusterAgeMicros an age of the cluster by which all its changes were committed, or 0
 *     before format version 5
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Segment(
    String index,
    int frontierLength,
    Manifest manifest,
    boolean compacted,
    int level,
    long createdMicros,
    long byteCount,
    int rangeCount,
    long minTimestamp,
    long maxTimestamp,
    int compactionLevel,
    long borrowedByteCount,
    long clusterAgeMicros) {
  public boolean borrowsFiles() {
    return borrowedByteCount > 0;
  }

  /** Returns whether it is compacted, and no further level of compaction awaits it. */
  @JsonIgnore
  public boolean isFinal() {
    return compacted && compactionLevel == 0;
  }

  public Segment withLevel(int newLevel) {
    return createCopy(manifest, newLevel);
  }

  public Segment withManifest(Manifest newManifest) {
    return createCopy(newManifest, level);
  }

  private Segment createCopy(Manifest newManifest, int newLevel) {
    return new Segment(
        index,
        frontierLength,
        newManifest,
        compacted,
        newLevel,
        createdMicros,
        byteCount,
        rangeCount,
        minTimestamp,
        maxTimestamp,
        compactionLevel,
        borrowedByteCount,
        clusterAgeMicros);
  }
}
