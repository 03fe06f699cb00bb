package io.lodestar.client.internal.stream;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.TablePosition;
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
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reading thread's end of a {@link StreamSession}: decodes deliveries and tracks positions. */
public final class SessionStream implements ChangeStream {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

  private final ClientContext client;
  private final StreamSession session;
  private final DeliveryQueue queue;
  private final StreamPlan plan;
  private final TablePosition startOffsets;
  private final long[] positions;
  private final ChangeCursor emptyCursor;
  private BlockCursor blockCursor;
  private int newestSchemaVersion;
  private int[] columns;

  /** The delivery that {@link #nextChange} has partly consumed, and its cursor. */
  private @Nullable Delivery openDelivery;

  private ChangeCursor openCursor;
  private long openChangeCount;

  /** The delivery whose pooled block the last cursor reads. */
  private Delivery.@Nullable Decoded borrowedDelivery;

  private SessionStream(TableContext table, StreamPlan plan, ReadAhead readAhead) {
    client = table.getClient();
    this.plan = plan;
    session = new StreamSession(table, plan, readAhead);
    queue = session.getQueue();
    startOffsets = plan.start();
    positions = new long[table.getInfo().bucketCount()];
    startOffsets.getOffsets().forEach((bucket, offset) -> positions[bucket] = offset);
    Schema schema = plan.schema();
    newestSchemaVersion = schema.getVersion();
    emptyCursor = new BatchCursor(schema, List.of());
    openCursor = emptyCursor;
    blockCursor = new BlockCursor(schema, new Projection(plan.getColumnSet()));
    columns = Objects.requireNonNullElseGet(plan.projection(), schema::getColumnIndexes);
  }

  /** Resolves the start and end offsets, and starts to prefetch changes. */
  public static CompletableFuture<ChangeStream> open(TableContext table, StreamOptions options) {
    return open(table, options, ReadAhead.DEFAULT);
  }

  public static CompletableFuture<ChangeStream> open(
      TableContext table, StreamOptions options, ReadAhead readAhead) {
    return StreamPlan.resolve(table, options)
        .thenCompose(new OffsetFinder(table)::checkNotExpired)
        .thenApplyAsync(
            plan -> {
              var stream = new SessionStream(table, plan, readAhead);
              stream.session.start();
              return stream;
            },
            table.getClient().getLoop());
  }

  /** Returns a future that the client's close fails, and whose cancellation closes the stream. */
  public static CompletableFuture<ChangeStream> guardOpening(
      ClientContext client, CompletableFuture<ChangeStream> opening) {
    CompletableFuture<ChangeStream> result =
        client.failOnClose(opening.copy(), ClientContext::newClosedException);
    result.whenComplete(
        (stream, failure) -> {
          if (failure != null) {
            opening.thenAccept(ChangeStream::close);
          }
        });
    return result;
  }

  /** Waits for a stream, which is closed if it opens after an interrupt has ended the wait. */
  public static ChangeStream awaitOpening(
      ClientContext client, Supplier<CompletableFuture<ChangeStream>> call) {
    var abandoned = new CompletableFuture<Boolean>();
    try {
      return client.await(
          () -> {
            CompletableFuture<ChangeStream> opening = call.get();
            opening.thenAcceptBoth(abandoned, (stream, unused) -> stream.close());
            return opening;
          });
    } catch (LodestarException e) {
      abandoned.complete(true);
      throw e;
    }
  }

  @Override
  public ChangeCursor poll(Duration timeout) {
    Delivery delivery = openDelivery != null ? openDelivery : takeDelivery(timeout);
    if (delivery == null) {
      return emptyCursor;
    }
    ChangeCursor cursor = openDelivery != null ? openCursor : newCursor(delivery);
    consume(delivery);
    return cursor;
  }

  @Override
  public List<ChangeBatch> pollBatches(Duration timeout) {
    return ChangeBatches.copyOf(poll(timeout));
  }

  @Override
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

  @Override
  public void forEachChange(Consumer<Change> action) {
    while (!isFinished()) {
      Change change = nextChange(FOREVER);
      if (change != null) {
        action.accept(change);
      }
    }
  }

  @Override
  public boolean isFinished() {
    return openDelivery == null && queue.isDrained();
  }

  @Override
  public Schema getSchema() {
    return blockCursor.getSchema();
  }

  @Override
  public int[] getColumns() {
    return columns.clone();
  }

  @Override
  public TablePosition getStartOffsets() {
    return session
        .getEpochs()
        .toPosition(startOffsets.getOffsets())
        .withGeneration(startOffsets.getGeneration());
  }

  @Override
  public TablePosition getPositions() {
    SortedMap<Integer, Long> result = new TreeMap<>(startOffsets.getOffsets());
    result.replaceAll((bucket, unused) -> positions[bucket]);
    return session.getEpochs().toPosition(result).withGeneration(startOffsets.getGeneration());
  }

  @Override
  public @Nullable Integer getEpoch(int bucket) {
    return session.getEpochs().getEpoch(bucket);
  }

  @Override
  public int getTerm(int bucket, long offset) {
    return session.getTerms().findTerm(bucket, offset);
  }

  @Override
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
    if (delivery != null && delivery.schema().getVersion() > newestSchemaVersion) {
      adoptSchema(delivery.schema());
    }
    return delivery;
  }

  private void adoptSchema(Schema schema) {
    LodestarException failure = plan.findDropFailure(schema);
    if (failure != null) {
      throw abortStream(failure);
    }
    newestSchemaVersion = schema.getVersion();
    if (plan.options().fixedSchema() == null) {
      blockCursor = new BlockCursor(schema, blockCursor.getProjection());
      columns = Objects.requireNonNullElseGet(plan.projection(), schema::getColumnIndexes);
    }
  }

  private ChangeCursor newCursor(Delivery delivery) {
    if (delivery instanceof Delivery.Block block) {
      try {
        blockCursor.wrap(block.frame(), block.schema());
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
    LodestarException failure =
        cause instanceof LodestarException known
            ? known
            : cause instanceof ArithmeticException
                ? new LodestarException(
                    ErrorCode.FAILED_PRECONDITION, String.valueOf(cause.getMessage()), cause)
                : new LodestarException(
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
