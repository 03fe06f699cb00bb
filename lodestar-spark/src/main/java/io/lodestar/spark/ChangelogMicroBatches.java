package io.lodestar.spark;

import java.util.function.Supplier;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.JsonUtil;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.connector.read.streaming.SupportsAdmissionControl;
import org.apache.spark.sql.connector.read.streaming.SupportsTriggerAvailableNow;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg's stream of a changelog, with checked offsets and its own end for {@code
 * Trigger.AvailableNow}. Iceberg finds that end by reading from the checkpoint's very first offset,
 * whose snapshot has usually expired.
 */
final class ChangelogMicroBatches implements MicroBatchStream, SupportsTriggerAvailableNow {
  private final Table table;
  private final StreamCheckpoint checkpoint;
  private final Supplier<MicroBatchStream> synchronousStreamFactory;
  private MicroBatchStream delegate;

  /** No batch starts in a later commit. */
  private long maxStartSequence = Long.MAX_VALUE;

  ChangelogMicroBatches(
      Table table,
      StreamCheckpoint checkpoint,
      MicroBatchStream delegate,
      Supplier<MicroBatchStream> synchronousStreamFactory) {
    this.table = table;
    this.checkpoint = checkpoint;
    this.delegate = delegate;
    this.synchronousStreamFactory = synchronousStreamFactory;
  }

  @Override
  public void prepareForTriggerAvailableNow() {
    // The asynchronous planner reports no data while its queue is empty, which would end the run.
    delegate.stop();
    delegate = synchronousStreamFactory.get();
    table.refresh();
    maxStartSequence = getSequence(table.currentSnapshot());
  }

  /** Returns null if there is no further batch. */
  @Override
  public @Nullable Offset latestOffset(Offset start, ReadLimit limit) {
    return getSequence(table.snapshot(getSnapshotId(start))) > maxStartSequence
        ? null
        : ((SupportsAdmissionControl) delegate).latestOffset(start, limit);
  }

  @Override
  public Offset latestOffset() {
    return delegate.latestOffset();
  }

  @Override
  public ReadLimit getDefaultReadLimit() {
    return ((SupportsAdmissionControl) delegate).getDefaultReadLimit();
  }

  @Override
  public Offset initialOffset() {
    return checkOffset(delegate.initialOffset());
  }

  @Override
  public Offset deserializeOffset(String json) {
    return checkOffset(delegate.deserializeOffset(json));
  }

  @Override
  public InputPartition[] planInputPartitions(Offset start, Offset end) {
    return delegate.planInputPartitions(start, end);
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return delegate.createReaderFactory();
  }

  @Override
  public void commit(Offset end) {
    delegate.commit(end);
  }

  @Override
  public void stop() {
    delegate.stop();
  }

  private Offset checkOffset(Offset offset) {
    checkpoint.checkSnapshotId(getSnapshotId(offset));
    return offset;
  }

  private static long getSequence(@Nullable Snapshot snapshot) {
    return snapshot == null ? 0 : snapshot.sequenceNumber();
  }

  private static long getSnapshotId(Offset offset) {
    return JsonUtil.parse(offset.json(), node -> JsonUtil.getLong("snapshot_id", node));
  }
}
