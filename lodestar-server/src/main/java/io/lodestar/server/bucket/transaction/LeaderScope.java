package io.lodestar.server.bucket.transaction;

import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.evaluation.Overlay;
import io.lodestar.server.bucket.evaluation.RowSource;
import io.lodestar.server.bucket.idempotency.KeyOverlay;
import io.lodestar.server.bucket.log.EntryBuilder;

/** What a bucket's leader lends to its transactions, for one term. */
public record LeaderScope(
    TransactionContext context,
    long groupId,
    long term,
    TransactionTable table,
    EntryBuilder entry,
    Overlay overlay,
    RowSource rows,
    KeyOverlay keys,
    Leader leader) {
  /** The leader's own operations. No callback runs after the term has ended. */
  public interface Leader {
    Evaluator getEvaluator();

    /** Asks for a call of {@link LeaderTransactions#fillEntry} in the shard's next round. */
    void requestSeal();

    /**
     * Makes sure that the entry being filled is proposed, and runs {@code task} once it applies.
     */
    void runAfterEntry(Runnable task);

    /** Runs {@code task} once a majority confirms this leader, and all earlier commits apply. */
    void runAfterConfirmation(Runnable task);

    /** Starts the disk reads of a part, and returns false if enough reads are ahead already. */
    boolean prefetchRows(byte[] write);

    /** Returns whether a drop has closed the index, so that no change can be evaluated again. */
    boolean areRowsClosed();

    /** Evaluates the waiting writes of a session or an idempotency key again. */
    void resumeWrites(long ownerId);

    /** Lets the waiting writes expire, renew their claims and free their credit. */
    void sweepWaitingWrites();
  }

  Schema getSchema() {
    return leader.getEvaluator().getSchema();
  }

  long getNanoTime() {
    return context.getLoop().getNanoTime();
  }

  TransactionRouter getRouter() {
    return context.getRouter();
  }

  TransactionMetrics getMetrics() {
    return context.getMetrics();
  }
}
