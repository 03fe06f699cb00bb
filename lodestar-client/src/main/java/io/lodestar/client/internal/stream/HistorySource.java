package io.lodestar.client.internal.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.internal.history.BlockPool;
import io.lodestar.client.internal.history.ColdChangeReader;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.DecodedBlock;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a stream from cold history. Files span buckets, so the buckets that need history are read
 * together, in rounds. Owned by the client's event loop.
 */
final class HistorySource {
  /** Leaders on different nodes redirect their buckets at slightly different times. */
  private static final long COALESCING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final TableContext table;
  private final EventLoop loop;
  private final @Nullable BitSet columns;
  private final int maxWorkerCount;
  private final DeliveryQueue queue;
  private final StreamSession session;
  private @Nullable ColdChangeReader reader;
  private boolean roundActive;
  private boolean reading;
  private boolean closed;

  HistorySource(
      TableContext table,
      StreamPlan plan,
      int maxWorkerCount,
      DeliveryQueue queue,
      StreamSession session) {
    this.maxWorkerCount = maxWorkerCount;
    this.table = table;
    this.queue = queue;
    this.session = session;
    loop = table.getClient().getLoop();
    columns = plan.projection() == null ? null : plan.getColumnSet();
  }

  /** Starts a round unless one is in progress. */
  void requestRound() {
    if (!roundActive) {
      roundActive = true;
      loop.schedule(COALESCING_DELAY_NANOS, this::startRound);
    }
  }

  /** Continues to read, if the queue has capacity. */
  void resume() {
    if (reader != null && !reading && !closed && !queue.isFull()) {
      reading = true;
      reader.readBlocks().whenCompleteAsync(this::handleRead, loop);
    }
  }

  void close() {
    closed = true;
    if (reader != null) {
      reader.close();
    }
  }

  private void startRound() {
    if (!closed) {
      reader =
          new ColdChangeReader(
              table, columns, session.listHistoryRanges(), maxWorkerCount, session::verifyPlan);
      resume();
    }
  }

  private void handleRead(List<DecodedBlock> blocks, @Nullable Throwable failure) {
    reading = false;
    if (closed) {
      return;
    }
    if (failure != null) {
      session.stop(ClientContext.convertFailure(failure));
    } else if (blocks.isEmpty()) {
      requireNonNull(reader).close();
      reader = null;
      roundActive = false;
      session.requestAssignment();
    } else {
      BlockPool pool = requireNonNull(reader).getPool();
      for (int index = 0; index < blocks.size() && !closed; index++) {
        session.deliver(null, new Delivery.Decoded(blocks.get(index), pool));
      }
      resume();
    }
  }
}
