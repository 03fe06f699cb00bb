package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the Iceberg tables of a commit.
 *
 * @param metadataFile the name of its {@code metadata.json}, or null before the first commit
 * @param snapshots the most recent ones, oldest first
 */
public record IcebergState(@Nullable String metadataFile, List<Snapshot> snapshots) {
  public static final IcebergState EMPTY = new IcebergState(null, List.of());

  /** An Iceberg snapshot. Its id is {@code sequence}, the commit that created it. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Snapshot(
      long sequence,
      long timestampMillis,
      String operation,
      String manifestList,
      long fileCount,
      long rowCount) {}
}
