package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * An Iceberg manifest, with the figures that its entry in a manifest list needs.
 *
 * @param sequence the commit that wrote it
 * @param minSequence the oldest commit that added one of its files
 * @param minPartition the lowest partition value of its files
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Manifest(
    String name,
    long length,
    long sequence,
    long minSequence,
    int addedFileCount,
    long addedRowCount,
    int existingFileCount,
    long existingRowCount,
    int minPartition,
    int maxPartition) {
  public int countFiles() {
    return addedFileCount + existingFileCount;
  }

  public long countRows() {
    return addedRowCount + existingRowCount;
  }
}
