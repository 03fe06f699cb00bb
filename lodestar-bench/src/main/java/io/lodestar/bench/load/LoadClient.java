package io.lodestar.bench.load;

import io.lodestar.bench.check.Promise;
import io.lodestar.bench.check.TableChecker;
import io.lodestar.bench.check.TableChecker.UnversionedResult;
import io.lodestar.bench.generator.KeyChooser;
import io.lodestar.bench.generator.RowGenerator;
import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.generator.TableModel.WriteKind;
import io.lodestar.bench.generator.WeightedChoice;
import io.lodestar.bench.generator.WriteIds;
import io.lodestar.bench.store.LookupListener;
import io.lodestar.bench.store.Row;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.store.WriteListener;
import io.lodestar.bench.workload.WorkloadTable;
import io.lodestar.bench.workload.WorkloadTable.Operation;
import io.lodestar.core.trace.RequestTrace;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/**
 * One client of the store. A single thread sends its requests; their outcomes are timed and checked
 * on whichever thread the store completes them.
 */
final class LoadClient {
  /** The kinds of request that a {@link RequestSender} schedules. */
  enum RequestKind {
    PRELOAD,
    WRITE,
    LOOKUP
  }

  private record Target(
      RunContext.Table table, StoreTable store, RowGenerator rows, WeightedChoice operations) {}

  private static final int GROUP_SIZE = 50;

  /** One request in this many is traced. */
  private static final int TRACE_INTERVAL = 64;

  private final RunContext context;
  private final StoreClient client;
  private final int[] targetIndexes = new int[GROUP_SIZE];
  private final int[] operationIndexes = new int[GROUP_SIZE];
  private final long[] keyIds = new long[GROUP_SIZE];
  private final LongSet transactionKeyIds = new LongArraySet();
  private final SplittableRandom random;
  private final Target[] targets;
  private final WeightedChoice tableChoice;
  private final WeightedChoice burstTableChoice;
  private final AtomicInteger writesInFlight = new AtomicInteger();
  private final AtomicInteger lookupsInFlight = new AtomicInteger();
  private final Recorder writeLatency;
  private final Recorder lookupLatency;
  private final LongAdder appliedCount;
  private final LongAdder foundCount;

  LoadClient(RunContext context, StoreClient client, SplittableRandom random) {
    this.context = context;
    this.client = client;
    this.random = random;
    targets =
        context.tables().stream().map(table -> open(table, client, random)).toArray(Target[]::new);
    tableChoice = createTableChoice(context.workload().tables(), /* isBurst= */ false);
    burstTableChoice = createTableChoice(context.workload().tables(), /* isBurst= */ true);
    writeLatency = context.metrics().createRecorder(Metrics.WRITE_LATENCY);
    lookupLatency = context.metrics().createRecorder(Metrics.LOOKUP_LATENCY);
    appliedCount = context.metrics().getCounter(Metrics.APPLIED_WRITES);
    foundCount = context.metrics().getCounter(Metrics.FOUND_LOOKUPS);
  }

  private static WeightedChoice createTableChoice(List<WorkloadTable> tables, boolean isBurst) {
    return new WeightedChoice(
        tables.stream().mapToDouble(table -> table.getWeight(isBurst)).toArray());
  }

  private static Target open(RunContext.Table table, StoreClient client, SplittableRandom random) {
    TableModel model = table.model();
    return new Target(
        table,
        client.openTable(model.getDefinition()),
        new RowGenerator(model, random),
        new WeightedChoice(
            model.getSpec().operations().stream().mapToDouble(Operation::weight).toArray()));
  }

  /** Orders the preload of all clients of this process. No client may be sending. */
  void sortPreloadKeys() {
    for (Target target : targets) {
      if (target.table().model().getSpec().sortedPreload()) {
        target
            .table()
            .keys()
            .sortPreloadKeys(id -> target.store().computeLoadOrder(target.rows().generateKey(id)));
      }
    }
  }

  SplittableRandom getRandom() {
    return random;
  }

  int getInFlightCount(RequestKind kind) {
    return (kind == RequestKind.LOOKUP ? lookupsInFlight : writesInFlight).get();
  }

  /** Sends up to {@code rowCount} requests, and returns false once the preload has no more keys. */
  boolean sendBatch(RequestKind kind, int rowCount, long scheduledNanos, boolean isBurst) {
    boolean hasMore = true;
    if (kind == RequestKind.PRELOAD) {
      for (int i = 0; i < rowCount && hasMore; i++) {
        hasMore = sendPreloadWrite(scheduledNanos);
      }
    } else if (kind == RequestKind.WRITE && context.workload().hasTransactions()) {
      for (int i = 0; i < rowCount; i++) {
        client.sendTransaction(() -> addTransactionWrites(scheduledNanos));
      }
    } else {
      for (int sentCount = 0; sentCount < rowCount; sentCount += GROUP_SIZE) {
        sendGroup(kind, Math.min(GROUP_SIZE, rowCount - sentCount), scheduledNanos, isBurst);
      }
    }
    for (Target target : targets) {
      target.store().flushRequests();
    }
    return hasMore;
  }

  private void sendGroup(RequestKind kind, int rowCount, long scheduledNanos, boolean isBurst) {
    for (int i = 0; i < rowCount; i++) {
      targetIndexes[i] = (isBurst ? burstTableChoice : tableChoice).drawIndex(random);
      Target target = targets[targetIndexes[i]];
      boolean inserts = false;
      if (kind == RequestKind.WRITE) {
        operationIndexes[i] = target.operations().drawIndex(random);
        inserts =
            target.table().model().getWriteKind(operationIndexes[i]).type()
                == Operation.Type.INSERT;
      }
      KeyChooser keys = target.table().keys();
      keyIds[i] = inserts ? keys.takeNewKeyId() : keys.chooseKeyId(random, scheduledNanos / 1000);
    }
    // A short loop overlaps the cache misses on the keys' states. They are read again below.
    for (int i = 0; i < rowCount; i++) {
      long unused = targets[targetIndexes[i]].table().checker().getKnownOffset(keyIds[i]);
    }
    for (int i = 0; i < rowCount; i++) {
      if (kind == RequestKind.LOOKUP) {
        sendLookup(targets[targetIndexes[i]], keyIds[i], scheduledNanos);
      } else {
        sendWrite(targets[targetIndexes[i]], keyIds[i], operationIndexes[i], scheduledNanos, true);
      }
    }
  }

  /** A key is in a transaction once, since a failed condition is checked against the stream. */
  private void addTransactionWrites(long scheduledNanos) {
    for (int targetIndex = 0; targetIndex < targets.length; targetIndex++) {
      Target target = targets[targetIndex];
      TableModel model = target.table().model();
      WorkloadTable spec = model.getSpec();
      KeyChooser keys = target.table().keys();
      transactionKeyIds.clear();
      for (int i = 0; i < spec.perTransaction(); i++) {
        int operationIndex = target.operations().drawIndex(random);
        long keyId;
        if (model.getWriteKind(operationIndex).type() == Operation.Type.INSERT) {
          keyId = keys.takeNewKeyId();
        } else {
          keyId = i < spec.sharedKeys() ? i : keys.chooseKeyId(random, scheduledNanos / 1000);
          while (!transactionKeyIds.add(keyId)) {
            keyId = (keyId + 1) % spec.keys();
          }
        }
        boolean isLast = targetIndex == targets.length - 1 && i == spec.perTransaction() - 1;
        sendWrite(target, keyId, operationIndex, scheduledNanos, isLast);
      }
    }
  }

  private boolean sendPreloadWrite(long scheduledNanos) {
    for (Target target : targets) {
      long keyId = target.table().keys().takePreloadKeyId();
      if (keyId >= 0) {
        sendWrite(target, keyId, WriteIds.PRELOAD_OPERATION, scheduledNanos, true);
        return true;
      }
    }
    return false;
  }

  /** Of a transaction, only the last write {@code isCounted} in the rates and latencies. */
  private void sendWrite(
      Target target, long keyId, int operationIndex, long scheduledNanos, boolean isCounted) {
    Row row = target.rows().generateWrite(keyId, operationIndex, scheduledNanos / 1000);
    WriteKind kind = target.table().model().getWriteKind(operationIndex);
    TableChecker checker = target.table().checker();
    var request =
        new WriteRequest(
            checker,
            keyId,
            checker.getKnownOffset(keyId),
            checker.digestWrite(row, operationIndex),
            scheduledNanos,
            isCounted);
    if (isCounted) {
      writesInFlight.incrementAndGet();
    }
    if (kind.update() != null) {
      target.store().updateRow(row, kind.update(), request);
    } else if (kind.type() == Operation.Type.DELETE) {
      target.store().deleteRow(row, request);
    } else if (kind.type() == Operation.Type.INSERT && context.workload().hasTransactions()) {
      target.store().insertRow(row, request);
    } else {
      target.store().upsertRow(row, request);
    }
  }

  private void sendLookup(Target target, long keyId, long scheduledNanos) {
    var request = new LookupRequest(target.table().checker(), keyId, scheduledNanos);
    lookupsInFlight.incrementAndGet();
    target.store().lookupRow(target.rows().generateKey(keyId), request);
  }

  private void recordTrace(String name, RequestTrace trace, long scheduledNanos) {
    context.metrics().recordTrace(name, trace, context.clock().getNanos() - scheduledNanos);
  }

  private long measureLatencyMicros(long scheduledNanos) {
    long latencyMicros = Math.max(0, (context.clock().getNanos() - scheduledNanos) / 1000);
    context.metrics().getRequestTimeline().recordLatency(scheduledNanos, latencyMicros);
    return latencyMicros;
  }

  private final class WriteRequest implements WriteListener {
    private final TableChecker checker;
    private final long keyId;
    private final long knownOffset;
    private final long digest;
    private final boolean isTraced = random.nextInt(TRACE_INTERVAL) == 0;
    private final long scheduledNanos;
    private final boolean isCounted;

    WriteRequest(
        TableChecker checker,
        long keyId,
        long knownOffset,
        long digest,
        long scheduledNanos,
        boolean isCounted) {
      this.isCounted = isCounted;
      this.checker = checker;
      this.keyId = keyId;
      this.knownOffset = knownOffset;
      this.digest = digest;
      this.scheduledNanos = scheduledNanos;
    }

    @Override
    public boolean isTraced() {
      return isTraced;
    }

    @Override
    public void onTrace(RequestTrace trace) {
      recordTrace(Metrics.WRITE_LATENCY, trace, scheduledNanos);
    }

    @Override
    public void onApplied(int bucket, long offset) {
      if (context.checksEnabled()) {
        checker.checkAppliedWrite(keyId, knownOffset, digest, bucket, offset);
      }
      acknowledge(appliedCount);
    }

    @Override
    public void onConditionFailed() {
      checker.checkUnversionedResult(new UnversionedResult(Promise.P6, keyId, knownOffset, true));
      acknowledge(context.metrics().getCounter(Metrics.CONDITION_FAILED_WRITES));
    }

    @Override
    public void onNotFound() {
      checker.checkUnversionedResult(new UnversionedResult(Promise.P6, keyId, knownOffset, false));
      acknowledge(context.metrics().getCounter(Metrics.NOT_FOUND_WRITES));
    }

    @Override
    public void onAborted() {
      acknowledge(context.metrics().getCounter(Metrics.CONDITION_FAILED_WRITES));
    }

    @Override
    public void onRejected(String reason) {
      fail(Metrics.REJECTED_WRITES, reason);
    }

    @Override
    public void onUnknown(String reason) {
      checker.recordUnknownWrite(digest);
      fail(Metrics.UNKNOWN_WRITES, reason);
    }

    private void acknowledge(LongAdder counter) {
      if (isCounted) {
        writeLatency.recordValue(measureLatencyMicros(scheduledNanos));
        counter.increment();
        writesInFlight.decrementAndGet();
      }
    }

    private void fail(String counterName, String reason) {
      if (isCounted) {
        measureLatencyMicros(scheduledNanos);
        context.metrics().recordError(counterName, reason);
        writesInFlight.decrementAndGet();
      }
    }
  }

  private final class LookupRequest implements LookupListener {
    private final TableChecker checker;
    private final long keyId;
    private final long streamState;
    private final boolean isTraced = random.nextInt(TRACE_INTERVAL) == 0;
    private final long knownOffset;
    private final long scheduledNanos;

    LookupRequest(TableChecker checker, long keyId, long scheduledNanos) {
      this.checker = checker;
      this.keyId = keyId;
      this.scheduledNanos = scheduledNanos;
      streamState = checker.getStreamState(keyId);
      knownOffset = checker.getKnownOffset(keyId);
    }

    @Override
    public boolean isTraced() {
      return isTraced;
    }

    @Override
    public void onTrace(RequestTrace trace) {
      recordTrace(Metrics.LOOKUP_LATENCY, trace, scheduledNanos);
    }

    @Override
    public void onFound(int bucket, long version, Row row) {
      if (context.checksEnabled()) {
        checker.checkFoundRow(keyId, knownOffset, streamState, bucket, version, row);
      }
      complete(foundCount);
    }

    @Override
    public void onAbsent() {
      checker.checkUnversionedResult(new UnversionedResult(Promise.P2, keyId, knownOffset, false));
      complete(context.metrics().getCounter(Metrics.ABSENT_LOOKUPS));
    }

    @Override
    public void onFailed(String reason) {
      measureLatencyMicros(scheduledNanos);
      context.metrics().recordError(Metrics.FAILED_LOOKUPS, reason);
      lookupsInFlight.decrementAndGet();
    }

    private void complete(LongAdder counter) {
      lookupLatency.recordValue(measureLatencyMicros(scheduledNanos));
      counter.increment();
      lookupsInFlight.decrementAndGet();
    }
  }
}
