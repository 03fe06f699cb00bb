package io.lodestar.kafka.log;

import io.lodestar.kafka.table.EpochOffset;
import io.lodestar.kafka.table.TableSource;
import io.lodestar.kafka.table.TopicName;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The partitions of one topic that consumers follow through this gateway. Its monitor guards them,
 * their cursors and their readers' progress.
 */
public final class TopicLog {
  final LogResources resources;
  final Map<Integer, PartitionLog> partitions = new HashMap<>();

  /** The cursor of each batch that no consumer has read yet. */
  final IdentityHashMap<EncodedBatch, CatchUpCursor> batchCursors = new IdentityHashMap<>();

  private final TopicName name;
  private final TableSource source;
  private final LiveTail tail = new LiveTail(this);

  TopicLog(TopicName name, TableSource source, LogResources resources) {
    this.name = name;
    this.source = source;
    this.resources = resources;
  }

  public TopicName getName() {
    return name;
  }

  public TableSource getSource() {
    return source;
  }

  public boolean hasPartition(int index) {
    return index >= 0 && index < source.getInfo().bucketCount();
  }

  /** Returns a partition, which is followed from {@code end} if it is new or its epoch is. */
  PartitionLog openPartition(int index, EpochOffset end) {
    PartitionLog partition = partitions.get(index);
    if (partition != null && partition.epoch >= end.epoch()) {
      if (partition.epoch == end.epoch()) {
        partition.endOffset = Math.max(partition.endOffset, end.offset());
      }
      return partition;
    }
    if (partition != null) {
      closePartition(partition);
    }
    partition = new PartitionLog(index, end);
    partitions.put(index, partition);
    tail.requestReopening();
    return partition;
  }

  /** Frees the cache and the stream of a log that another has replaced. */
  synchronized void closePartitions() {
    List.copyOf(partitions.values()).forEach(this::closePartition);
    tail.requestReopening();
  }

  void closePartition(PartitionLog partition) {
    partitions.remove(partition.index, partition);
    partition.close();
  }
}
