package io.lodestar.bench.run;

import io.lodestar.bench.check.Promise;
import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.store.TableDefinition;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A correct in-memory store, into which a test can plant one defect. */
public final class ModelStore implements StoreAdapter, StoreClient {
  /** A bug, and the promise whose checker must report it. */
  enum Defect {
    LOST_WRITE(Promise.P1),
    STALE_LOOKUP(Promise.P2),
    STALE_FOLLOWER_INDEX(Promise.P1),
    CORRUPT_LOOKUP(Promise.P2),
    ABSENT_LOOKUP(Promise.P2),
    STALE_BEFORE_IMAGE(Promise.P3),
    STREAM_GAP(Promise.P3),
    CORRUPT_PROJECTION(Promise.P3),
    CORRUPT_COLD_STREAM(Promise.P3),
    INCOMPLETE_QUERY(Promise.P4),
    CORRUPT_HISTORY_ROW(Promise.P4),
    DUPLICATE_WRITE(Promise.P5),
    DUPLICATE_UNKNOWN_WRITE(Promise.P5),
    APPLIED_REJECTED_WRITE(Promise.P5),
    DOUBLE_INCREMENT(Promise.P6),
    LOST_COLUMN(Promise.P6),
    IGNORED_CONDITION(Promise.P6),
    SPURIOUS_CONDITION_FAILURE(Promise.P6),
    SPURIOUS_NOT_FOUND(Promise.P6),
    REORDERED_WRITE(Promise.P6),
    UNCOMMITTED_LOOKUP(Promise.P6);

    final Promise promise;

    Defect(Promise promise) {
      this.promise = promise;
    }
  }

  private final Map<String, ModelTable> tables = new ConcurrentHashMap<>();
  private final AtomicLong opportunityCount = new AtomicLong();
  private final AtomicLong writeCount = new AtomicLong();
  private final Defect defect;
  private final boolean losesMessages;
  private volatile boolean preloaded;

  public ModelStore() {
    this(null, false);
  }

  /** With {@code losesMessages}, one write in 25 has an unknown outcome. */
  ModelStore(Defect defect, boolean losesMessages) {
    this.defect = defect;
    this.losesMessages = losesMessages;
  }

  void markPreloaded() {
    preloaded = true;
  }

  /** Returns whether the store misbehaves now, which it does at one opportunity in ten. */
  boolean triggers(Defect candidate) {
    return preloaded && candidate == defect && opportunityCount.incrementAndGet() % 10 == 0;
  }

  boolean hasDefect(Defect candidate) {
    return candidate == defect;
  }

  boolean drawsUnknownOutcome() {
    return preloaded && losesMessages && writeCount.incrementAndGet() % 25 == 0;
  }

  Set<String> getTableNames() {
    return tables.keySet();
  }

  @Override
  public String getName() {
    return "model";
  }

  @Override
  public boolean hasVersions() {
    return true;
  }

  @Override
  public StoreClient connectClient(
      String servers, int maxRowsPerRequest, Map<String, String> options) {
    return this;
  }

  @Override
  public void createTable(TableDefinition table) {
    tables.put(table.name(), new ModelTable(this, table));
  }

  @Override
  public void dropTable(TableDefinition table) {
    tables.remove(table.name());
  }

  @Override
  public StoreTable openTable(TableDefinition table) {
    return tables.get(table.name());
  }

  /** Its writes are atomic only while no condition fails. */
  @Override
  public void sendTransaction(Runnable addWrites) {
    addWrites.run();
  }

  @Override
  public void close() {}
}
