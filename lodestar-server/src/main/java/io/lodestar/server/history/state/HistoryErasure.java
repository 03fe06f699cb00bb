package io.lodestar.server.history.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;

/**
 * Timestamps below which a table's objects hold no replaced value. Each is 0 if it is unknown.
 *
 * <p>A collection leaves only objects that derive from the head at its start, and from the files
 * that are accepted later. So the least timestamp of their changes is such a bound.
 *
 * @param firstMicros the least timestamp of any accepted change, which bounds every other copy too
 * @param erasedMicros the bound as of the last complete collection
 * @param nextMicros the bound once the current collection is complete
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record HistoryErasure(long firstMicros, long erasedMicros, long nextMicros) {
  static final HistoryErasure UNKNOWN = new HistoryErasure(0, 0, 0);
  static final HistoryErasure NEW_TABLE = new HistoryErasure(Long.MAX_VALUE, 0, 0);

  HistoryErasure withFile(ChangelogFile file) {
    long minTimestamp =
        file.ranges().stream().mapToLong(FileRange::minTimestamp).min().orElse(Long.MAX_VALUE);
    return new HistoryErasure(
        Math.min(firstMicros, minTimestamp),
        Math.min(erasedMicros, minTimestamp),
        Math.min(nextMicros, minTimestamp));
  }

  HistoryErasure withProgress(CollectionProgress progress) {
    long minMicros = Math.min(nextMicros, progress.maxErasedMicros());
    return switch (progress.phase()) {
      case AWAITING_WRITERS ->
          new HistoryErasure(firstMicros, erasedMicros, progress.maxErasedMicros());
      case AWAITING_READERS -> this;
      case IDLE -> new HistoryErasure(firstMicros, minMicros > 0 ? minMicros : erasedMicros, 0);
    };
  }
}
