package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import java.util.Collection;
import java.util.stream.Stream;

/**
 * Refuses a table or column with which the metadata could no longer be held or sent. One leader
 * uses it for one edit at a time.
 */
final class MetadataLimits {
  /**
   * The complete metadata must fit into a frame and a log entry as Base64, which allows 22.5 MiB.
   * The difference is left to changes of placement, which cannot be refused.
   */
  static final int MAX_ENCODED_BYTES = 18 << 20;

  /** A node holds each definition up to twice, and as JSON while it decodes the metadata. */
  private static final int HEAP_DIVISOR = 8;

  private static final long HEAP_BYTES_PER_COLUMN = 128;

  /** The last measured size and the deltas since, because a measurement can take seconds. */
  private long estimatedEncodedBytes = MAX_ENCODED_BYTES;

  /** Returns an estimate that also bounds the length of the definition's JSON. */
  static long estimateHeapBytes(TableInfo table) {
    Schema schema = table.schema();
    return schema.listChanges(0).stream()
            .mapToLong(
                change ->
                    HEAP_BYTES_PER_COLUMN
                        + (change instanceof SchemaChange.AddColumn(Column column)
                                ? column.name()
                                : change.toString())
                            .length())
            .sum()
        + Stream.of(schema.getPrimaryKey(), schema.getBucketKey(), table.options().values())
            .flatMap(Collection::stream)
            .mapToLong(String::length)
            .sum();
  }

  void recordDelta(int byteCount) {
    estimatedEncodedBytes += byteCount;
  }

  /**
   * Throws {@link RpcException} if {@code table} is larger than in {@code base}, and {@code edited}
   * exceeds a limit.
   *
   * @param heapBytes the smallest heap of any node
   */
  void checkGrowth(ClusterMetadata base, ClusterMetadata edited, TableInfo table, long heapBytes) {
    TableMetadata previous = base.tables().get(table.id());
    if (previous != null
        && estimateHeapBytes(table) < estimateHeapBytes(previous.info()) + HEAP_BYTES_PER_COLUMN) {
      return;
    }
    long definitionBytes =
        edited.tables().values().stream().mapToLong(other -> estimateHeapBytes(other.info())).sum();
    if (definitionBytes > heapBytes / HEAP_DIVISOR) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "the definitions of all tables would take %d bytes, but the smallest heap of a node allows %d; drop tables or use a larger heap"
              .formatted(definitionBytes, heapBytes / HEAP_DIVISOR));
    }
    // Half of the limit exceeds the delta of any one table.
    if (estimatedEncodedBytes > MAX_ENCODED_BYTES / 2) {
      estimatedEncodedBytes = MetadataCodec.encode(edited, 0).length;
    }
    if (estimatedEncodedBytes > MAX_ENCODED_BYTES) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "the cluster's compressed metadata would take %d bytes; the limit is %d"
              .formatted(estimatedEncodedBytes, MAX_ENCODED_BYTES));
    }
  }
}
