package io.lodestar.testkit.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.HistoryGuard;
import io.lodestar.server.bucket.epoch.Epoch;
import io.lodestar.server.bucket.transaction.CutOutcome;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A changelog of inserts, whose {@code id} column equals their offset. */
final class FakeChangelog implements Changelog {
  TableInfo table;
  long tieredOffset;
  Epoch epoch = new Epoch(0, 0);
  TermLog terms = TermLog.EMPTY;
  boolean leading = true;
  long timestampMicros = 1;
  int readCount;
  long readChangeCount;
  Executor readExecutor = Runnable::run;

  private final int bucket;
  private final ChangelogListener listener;
  private final Simulation simulation;
  private final List<ChangeBatch> batches = new ArrayList<>();
  private final SplittableRandom random;

  FakeChangelog(TableInfo table, int bucket, ChangelogListener listener, Simulation simulation) {
    this.simulation = simulation;
    this.table = table;
    this.bucket = bucket;
    // Equal data in all buckets would compress, and the tests count on incompressible rows.
    random = new SplittableRandom(bucket);
    this.listener = listener;
    listener.onOpen(this);
  }

  void commitChanges(int changeCount, int dataLength) {
    Schema schema = table.schema();
    var output = new ByteWriter();
    for (int i = 0; i < changeCount; i++) {
      byte[] data = new byte[dataLength];
      random.nextBytes(data);
      RowBuilder row = new RowBuilder(schema).set("id", getEndOffset() + i).set("data", data);
      if (schema.hasColumn("note")) {
        row.set("note", "added");
      }
      ChangeWriter.writeChange(output, schema, -1, row.toKey(), null, row.toValue());
    }
    batches.add(
        new ChangeBatch(
            bucket,
            getEndOffset(),
            timestampMicros,
            changeCount,
            output.getArray(),
            0,
            output.getLength()));
    listener.onChanges(this, batches.getLast());
  }

  void setLeading(boolean newValue) {
    leading = newValue;
    listener.onLeadershipChange(this);
  }

  @Override
  public TermLog getTerms() {
    return terms;
  }

  @Override
  public boolean isDropped() {
    return false;
  }

  @Override
  public TableInfo getTable() {
    return table;
  }

  @Override
  public int getBucket() {
    return bucket;
  }

  @Override
  public Epoch getEpoch() {
    return epoch;
  }

  @Override
  public boolean isLeader() {
    return leading;
  }

  @Override
  public boolean deferDuringElection(Runnable request) {
    return false;
  }

  @Override
  public int getLeaderId() {
    return leading ? 1 : NodeInfo.NO_NODE;
  }

  @Override
  public long getHotStartOffset() {
    return 0;
  }

  @Override
  public long getEndOffset() {
    return batches.isEmpty() ? 0 : batches.getLast().getEndOffset();
  }

  @Override
  public long getLastTimestampMicros() {
    return timestampMicros;
  }

  @Override
  public ClusterClock.Reading readTime() {
    return new ClusterClock.Reading(simulation.getTrueTimeMicros(), true);
  }

  @Override
  public UnreliableTimes getUnreliableTimes() {
    return UnreliableTimes.NONE;
  }

  @Override
  public boolean canResolveTimes() {
    return isLeader();
  }

  @Override
  public long getTieredOffset() {
    return tieredOffset;
  }

  @Override
  public void readChanges(long fromOffset, int maxBytes, Consumer<List<ChangeBatch>> callback) {
    readCount++;
    List<ChangeBatch> result = new ArrayList<>();
    int byteCount = 0;
    for (ChangeBatch batch : batches) {
      if (batch.getEndOffset() > fromOffset && byteCount < maxBytes) {
        result.add(batch.slice(fromOffset, Long.MAX_VALUE));
        byteCount += batch.byteCount();
        readChangeCount += batch.changeCount();
      }
    }
    readExecutor.execute(() -> callback.accept(result));
  }

  @Override
  public long getCutNumber() {
    return StreamRpcs.NO_CUT_NUMBER;
  }

  @Override
  public long getFirstPrepareOffset() {
    return StreamRpcs.NO_PREPARE_OFFSET;
  }

  @Override
  public Set<Integer> getLinkedTableIds() {
    return Set.of();
  }

  @Override
  public void recordCut(long cutNumber, Consumer<CutOutcome> callback) {
    throw new UnsupportedOperationException("the fake changelog has no transactions");
  }

  @Override
  public void confirmEndOffset(LongConsumer callback) {
    callback.accept(leading ? getEndOffset() : NOT_LEADER);
  }

  @Override
  public int getMaxEntryBytes() {
    return 0;
  }

  @Override
  public long estimateBytesFrom(long offset) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long estimateBytesAfter(long timestampMicros) {
    throw new UnsupportedOperationException();
  }

  @Override
  public HistoryGuard getHistoryGuard() {
    throw new UnsupportedOperationException("streams do not compare the log with history");
  }

  @Override
  public void advanceTieredOffset(long offset) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void findOffset(long timestampMicros, LongConsumer callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean hasUnappliedEntries() {
    return false;
  }

  @Override
  public void advanceTimestamp(long timestampMicros, LongConsumer callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Schema getLoggedSchema() {
    return getTable().schema();
  }
}
