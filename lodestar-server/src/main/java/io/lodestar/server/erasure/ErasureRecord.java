package io.lodestar.server.erasure;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's files may still hold of one table.
 *
 * @param erasureMicros the table's erasure time, which outlasts the table here
 * @param dueMicros when a sweep is due if {@code positions} is null, in cluster time
 * @param dropVersion no file has a column that was dropped up to this version of the schema
 * @param positions by bucket, the replicas at the last sweep. No file has a value that a change
 *     before these positions replaced, or one of another bucket. Null if nothing is known.
 */
record ErasureRecord(
    long erasureMicros,
    long dueMicros,
    int dropVersion,
    @Nullable SortedMap<Integer, Position> positions) {

  /**
   * The end of a replica's log at the start of a sweep.
   *
   * @param timestampMicros no change from {@code offset} on has an earlier timestamp
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Position(int epoch, long logIndex, long offset, long timestampMicros) {}

  static ErasureRecord ofUnknown(long erasureMicros, long dueMicros) {
    return new ErasureRecord(erasureMicros, dueMicros, 0, null);
  }

  ErasureRecord withErasureTime(long newMicros) {
    return new ErasureRecord(newMicros, dueMicros, dropVersion, positions);
  }
}
