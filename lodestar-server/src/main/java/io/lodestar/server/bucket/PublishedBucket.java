package io.lodestar.server.bucket;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.row.RowValidator;
import io.lodestar.server.replication.PublishedReplica;
import io.lodestar.storage.index.PublishedRows;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What a network thread needs to answer a bucket's lookups from its cache. Thread-safe. */
public final class PublishedBucket {
  /**
   * The state of a leader that serves lookups. A row counts only if the view is still the current
   * one after the row has been copied.
   */
  public record View(TableInfo table, long term, PublishedRows rows) {}

  private final int bucket;
  private final PublishedReplica replica;
  private final AtomicInteger lookupCount = new AtomicInteger();
  private volatile @Nullable View view;

  PublishedBucket(int bucket, PublishedReplica replica) {
    this.bucket = bucket;
    this.replica = replica;
  }

  public @Nullable View findView() {
    return view;
  }

  /** See {@link PublishedReplica#findLeadership}. */
  public PublishedReplica.@Nullable Leadership findLeadership(View current) {
    PublishedReplica.Leadership leadership = replica.findLeadership();
    return leadership != null && leadership.term() == current.term ? leadership : null;
  }

  /** See {@link Keys#hashLookup}. */
  public long hashLookup(View current, LookupRequest request, RowValidator validator) {
    return Keys.hashLookup(current.table, bucket, request, validator);
  }

  public void countLookup() {
    lookupCount.incrementAndGet();
  }

  /** Returns the number of lookups since the previous call. */
  int takeLookupCount() {
    return lookupCount.getAndSet(0);
  }

  @SuppressWarnings("ReferenceEquality") // Called for each entry.
  void publish(TableInfo table, long term, PublishedRows rows) {
    View current = view;
    if (current == null || current.table != table || current.term != term || current.rows != rows) {
      view = new View(table, term, rows);
    }
  }

  void withdraw() {
    if (view != null) {
      view = null;
    }
  }
}
