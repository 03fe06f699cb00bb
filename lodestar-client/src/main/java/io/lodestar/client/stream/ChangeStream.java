package io.lodestar.client.stream;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.routing.ClientContext;
import io.lodestar.client.routing.TableContext;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Projection;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BatchCursor;
import io.lodestar.core.stream.BlockCursor;
import io.lodestar.core.stream.ChangeBatches;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.core.stream.SelectionCursor;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a table: each bucket's in offset order, with no gap or duplicate, through
 * failovers and across the boundary between cold history and the hot log.
 *
 * <p>One thread reads a stream, and decodes its changes; any thread may close it. A failure is a
 * {@link LodestarException}, thrown after the changes that preceded it. A timeout of zero never
 * blocks, so it is allowed on an event loop.
 */
public final class ChangeStream implements AutoCloseable {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

  private final ClientContext client;
  private final StreamSession session;
  private final DeliveryQueue queue;
  private final int @Nullable [] projection;
  private final TablePosition startOffsets;
  private final long[] positions;
  private final ChangeCursor emptyCursor;
  private BlockCursor blockCursor;
  private int[] columns;

  /** The delivery that {@link #nextChange} has partly consumed, and its cursor. */
  private @Nullable Delivery openDelivery;

  private ChangeCursor openCursor;
  private long openChangeCount;

  /** The delivery whose pooled block the last cursor reads. */
  private Delivery.@Nullable Decoded borrowedDelivery;

  private ChangeStream(TableContext table, StreamPlan plan) {
    client = table.getClient();
    projection = plan.projection();
    session = new StreamSession(table, plan);
    queue = session.getQueue();
    startOffsets = plan.start();
    positions = new long[table.getInfo().bucketCount()];
    startOffsets.forEach((bucket, offset) -> positions[bucket] = offset);
    Schema schema = table.getInfo().schema();
    emptyCursor = new BatchCursor(schema, List.of());
    openCursor = emptyCursor;
    blockCursor = new BlockCursor(schema, new Projection(plan.getColumnSet()));
    columns =
        projection != null ? projection : IntStream.range(0, schema.getColumnCount()).toArray();
  }

  /** Resolves the start and end offsets, and starts to prefetch changes. */
  public static CompletableFuture<ChangeStream> open(TableContext table, StreamOptions options) {
    return StreamPlan.resolve(table, options)
        .thenApplyAsync(
            plan -> {
              var stream = new ChangeStream(table, plan);
              stream.session.start();
              return stream;
            },
            table.getClient().getLoop());
  }

  /**
   * Returns a cursor over the next changes, valid until the next read. It is empty if none arrived
   * within {@code timeout}, or the stream is finished.
   */
  public ChangeCursor poll(Duration timeout) {
    Delivery delivery = openDelivery != null ? openDelivery : takeDelivery(timeout);
    if (delivery == null) {
      return emptyCursor;
    }
    ChangeCursor cursor = openDelivery != null ? openCursor : newCursor(delivery);
    consume(delivery);
    return cursor;
  }

  /** Like {@link #poll}, in the encoding of the log. The result stays valid. */
  public List<ChangeBatch> pollBatches(Duration timeout) {
    return ChangeBatches.copyOf(poll(timeout));
  }

  /** Returns the next change, or null if none arrived within {@code timeout} or none is left. */
  public @Nullable Change nextChange(Duration timeout) {
    if (openDelivery == null) {
      Delivery delivery = takeDelivery(timeout);
      if (delivery == null) {
        return null;
      }
      openCursor = newCursor(delivery);
      openChangeCount = delivery.ranges().stream().mapToLong(OffsetRange::countChanges).sum();
      openDelivery = delivery;
    }
    try {
      checkState(openCursor.next(), "a delivery has fewer changes than its ranges");
      Change change = Change.copyOf(openCursor, columns);
      if (--openChangeCount == 0) {
        openDelivery = null;
      }
      positions[openCursor.getBucket()] = openCursor.getOffset() + 1;
      return change;
    } catch (RuntimeException e) {
      throw abortStream(e);
    }
  }

  /** Passes each change to {@code action}, until the stream is finished or closed. */
  public void forEachChange(Consumer<Change> action) {
    while (!isFinished()) {
      Change change = nextChange(FOREVER);
      if (change != null) {
        action.accept(change);
      }
    }
  }

  /** Returns whether every change up to the end was returned, or the stream was closed. */
  public boolean isFinished() {
    return openDelivery == null && queue.isDrained();
  }

  /** Returns the schema of the changes that were returned last. */
  public Schema getSchema() {
    return blockCursor.getSchema();
  }

  /** Returns the indexes of the projected columns in {@link #getSchema}, in the requested order. */
  public int[] getColumns() {
    return columns.clone();
  }

  /** Returns the first offset of each bucket that is read. */
  public TablePosition getStartOffsets() {
    return session.getEpochs().toPosition(startOffsets);
  }

  /**
   * Returns each bucket's next offset, from which {@link StreamStart.AtOffsets} resumes. All
   * changes of a cursor count as read once {@link #poll} has returned it.
   */
  public TablePosition getPositions() {
    SortedMap<Integer, Long> result = new TreeMap<>(startOffsets);
    result.replaceAll((bucket, unused) -> positions[bucket]);
    return session.getEpochs().toPosition(result);
  }

  /**
   * Returns one epoch of {@link #getPositions}, in constant time. It is null only if the start
   * offset had none, until the bucket is first served.
   */
  public @Nullable Integer getEpoch(int bucket) {
    return session.getEpochs().getEpoch(bucket);
  }

  /**
   * Runs {@code listener} on the client's event loop whenever changes, the end or a failure arrive.
   * It must not block. What arrived earlier is not announced, so poll once after this call.
   */
  public void setReadinessListener(Runnable listener) {
    queue.setReadinessListener(listener);
  }

  @Override
  public void close() {
    queue.close();
    if (!client.isClosed()) {
      client.getLoop().execute(() -> session.stop(null));
    }
  }

  private @Nullable Delivery takeDelivery(Duration timeout) {
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    checkState(
        timeoutNanos <= 0 || client.getEnvironment().isBlockingAllowed(),
        "a stream was polled on an event loop with timeout=%s; use a timeout of zero",
        timeout);
    if (borrowedDelivery != null) {
      borrowedDelivery.pool().releaseBlock(borrowedDelivery.block());
      borrowedDelivery = null;
    }
    Delivery delivery = queue.take(timeoutNanos);
    if (delivery != null && delivery.schema().getColumnCount() > getSchema().getColumnCount()) {
      blockCursor = new BlockCursor(delivery.schema(), blockCursor.getProjection());
      if (projection == null) {
        columns = IntStream.range(0, getSchema().getColumnCount()).toArray();
      }
    }
    return delivery;
  }

  private ChangeCursor newCursor(Delivery delivery) {
    if (delivery instanceof Delivery.Block block) {
      try {
        blockCursor.wrap(block.frame());
      } catch (MalformedDataException e) {
        throw abortStream(e);
      }
      return block.isPartial() ? new SelectionCursor(blockCursor, block.ranges()) : blockCursor;
    }
    borrowedDelivery = (Delivery.Decoded) delivery;
    return blockCursor.wrap(borrowedDelivery.block());
  }

  /** Fails this and every later read, which would otherwise skip the undecodable changes. */
  private LodestarException abortStream(RuntimeException cause) {
    var failure =
        new LodestarException(
            ErrorCode.INTERNAL, "a block of changes cannot be decoded: " + cause, cause);
    close();
    queue.abort(failure);
    openDelivery = null;
    return failure;
  }

  private void consume(Delivery delivery) {
    openDelivery = null;
    for (OffsetRange range : delivery.ranges()) {
      positions[range.bucket()] = range.endOffset();
    }
  }
}
