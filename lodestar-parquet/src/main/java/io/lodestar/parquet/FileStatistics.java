package io.lodestar.parquet;

import io.lodestar.core.schema.DataType;
import io.lodestar.parquet.column.ChunkInfo;
import io.lodestar.parquet.column.LeafColumn;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;

/** Derives the statistics of a file from those of its row groups. */
final class FileStatistics {
  private FileStatistics() {}

  /** Divides each row group's bytes among the ranges that have rows in it. */
  static List<BucketRange> addByteCounts(List<BucketRange> ranges, List<RowGroup> groups) {
    List<BucketRange> sizedRanges = new ArrayList<>(ranges.size());
    int groupIndex = 0;
    long usedRowCount = 0;
    for (BucketRange range : ranges) {
      long byteCount = 0;
      for (long remaining = range.rowCount(); remaining > 0; ) {
        RowGroup group = groups.get(groupIndex);
        long count = Math.min(remaining, group.getNum_rows() - usedRowCount);
        byteCount += Math.max(1, group.getTotal_compressed_size() * count / group.getNum_rows());
        remaining -= count;
        usedRowCount += count;
        if (usedRowCount == group.getNum_rows()) {
          groupIndex++;
          usedRowCount = 0;
        }
      }
      sizedRanges.add(range.withByteCount(byteCount));
    }
    return sizedRanges;
  }

  static List<ColumnSummary> summarizeColumns(List<LeafColumn> leaves, List<RowGroup> groups) {
    return IntStream.range(0, leaves.size())
        .mapToObj(index -> summarizeColumn(leaves.get(index), index, groups))
        .toList();
  }

  private static ColumnSummary summarizeColumn(LeafColumn leaf, int index, List<RowGroup> groups) {
    long byteCount = 0;
    long valueCount = 0;
    long nullCount = 0;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (RowGroup group : groups) {
      ChunkInfo chunk = ChunkInfo.fromFooter(group.getColumns().get(index), /* checksum= */ 0);
      byteCount += chunk.length();
      valueCount += group.getColumns().get(index).getMeta_data().getNum_values();
      nullCount += chunk.nullCount();
      min = Math.min(min, chunk.minValue());
      max = Math.max(max, chunk.maxValue());
    }
    boolean hasBounds = min <= max;
    return new ColumnSummary(
        leaf.fieldId(),
        byteCount,
        valueCount,
        nullCount,
        hasBounds ? encodeIcebergBound(leaf.type(), min) : null,
        hasBounds ? encodeIcebergBound(leaf.type(), max) : null);
  }

  private static byte[] encodeIcebergBound(DataType type, long value) {
    return type.kind() == DataType.Kind.DECIMAL
        ? BigInteger.valueOf(value).toByteArray()
        : ChunkInfo.encodeBound(value, type.getWidth());
  }
}
