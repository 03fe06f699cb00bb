package io.lodestar.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.internal.dispatch.Dispatcher;
import io.lodestar.client.internal.dispatch.KeyLookup;
import io.lodestar.client.internal.dispatch.PageLookup;
import io.lodestar.client.internal.dispatch.Request;
import io.lodestar.client.internal.dispatch.WriteRequest;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.NamedReaderClient;
import io.lodestar.client.internal.stream.ReturnedRows;
import io.lodestar.client.internal.stream.SessionStream;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.RepetitionProbes;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.runtime.FutureFailures;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import io.lodestar.core.schema.UnknownColumnException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An open table. It is thread-safe. The writes that one client submits to one bucket apply in the
 * order submitted, each at most once however often the client retries it.
 *
 * <p>A failure is a {@link LodestarException}. An asynchronous method blocks only while its bucket
 * has no space in the client's buffer, or to fetch the schema when a request names a column that it
 * does not know.
 */
public final class Table {
  // ClientInternals reads these two fields by name.
  private final TableContext context;
  private final long timeoutNanos;

  private final Dispatcher dispatcher;

  Table(TableContext context, Dispatcher dispatcher, Duration timeout) {
    this.context = context;
    this.dispatcher = dispatcher;
    timeoutNanos = timeout.toNanos();
  }

  /**
   * Returns a handle whose writes and lookups have {@code timeout}, which is at most the client's
   * request timeout. It costs nothing, and its writes keep their order with those of this handle.
   */
  public Table withRequestTimeout(Duration timeout) {
    Duration maxTimeout = context.getClient().getConfig().requestTimeout();
    checkArgument(
        timeout.compareTo(Duration.ofMillis(1)) >= 0 && timeout.compareTo(maxTimeout) <= 0,
        "timeout=%s is outside 1 ms..%s, the client's requestTimeout",
        timeout,
        maxTimeout);
    return new Table(context, dispatcher, timeout);
  }

  /** Returns the newest definition that this client has seen. */
  public TableInfo getInfo() {
    return context.getInfo();
  }

  public Schema getSchema() {
    return getInfo().schema();
  }

  /** Fetches the current definition. */
  @CanIgnoreReturnValue
  public TableInfo refreshInfo() {
    return await(context::refreshInfo);
  }

  /**
   * Applies {@code function} to the schema. If it meets an unknown column or a value that its
   * column cannot hold, it is applied once more to a freshly fetched schema, unless this is an
   * event loop.
   */
  public <T> T applyWithSchema(Function<Schema, T> function) {
    try {
      return function.apply(getSchema());
    } catch (SchemaMismatchException e) {
      if (!context.getClient().getEnvironment().isBlockingAllowed()) {
        context.getClient().getLoop().execute(context::requestSchemaRefresh);
        throw e;
      }
      return applyToRefreshedSchema(refreshInfo().schema(), function);
    }
  }

  /** Inserts or replaces a whole row. */
  @CanIgnoreReturnValue
  public WriteResult.Applied upsertRow(Row row) {
    return (WriteResult.Applied) write(Write.upsert(row));
  }

  /** Changes some columns. An absent key is inserted, with the other columns null. */
  @CanIgnoreReturnValue
  public WriteResult.Applied updateColumns(Row key, Assignment... assignments) {
    return (WriteResult.Applied) write(Write.update(key, assignments));
  }

  public WriteResult updateColumnsIf(Row key, Guard guard, Assignment... assignments) {
    return write(Write.update(key, assignments).withGuard(guard));
  }

  @CanIgnoreReturnValue
  public WriteResult deleteRow(Row key) {
    return write(Write.delete(key));
  }

  /** Returns once the outcome is durable on a majority of the bucket's replicas. */
  @CanIgnoreReturnValue
  public WriteResult write(Write write) {
    return awaitWrite(() -> writeAsync(write));
  }

  /** See {@link #writeAsync(Write, String)}. */
  @CanIgnoreReturnValue
  public WriteResult write(Write write, String idempotencyKey) {
    return awaitWrite(() -> writeAsync(write, idempotencyKey));
  }

  public CompletableFuture<WriteResult> writeAsync(Write write) {
    return submitWrite(write, null);
  }

  /**
   * Applies a write at most once per bucket and key, whichever client or process repeats it. The
   * key is a UUIDv7 or {@code TIME/NAME}; see {@link IdempotencyKeys}. A repetition gets the
   * original result for the server's session timeout after the key's time. Later, or if the result
   * may have been lost with a node, it may get an {@link OutcomeUnknownException} instead, without
   * effect. A different write with that key is rejected. Such a write is not ordered with this
   * client's other incomplete writes.
   */
  public CompletableFuture<WriteResult> writeAsync(Write write, String idempotencyKey) {
    return submitWrite(write, idempotencyKey);
  }

  /**
   * Applies one upsert or update, and returns the row that it has left, whatever later writes do.
   * The result is empty if a guard failed. It also needs the read permission: if the write applies
   * and its row cannot be read, the outcome counts as unknown.
   */
  public Optional<StoredRow> writeReturningRow(Write write) {
    return context.getClient().awaitMutation(() -> writeReturningRowAsync(write, null));
  }

  /** Like {@link #writeReturningRow(Write)}. A repetition with the key gets the original row. */
  public Optional<StoredRow> writeReturningRow(Write write, String idempotencyKey) {
    return context.getClient().awaitMutation(() -> writeReturningRowAsync(write, idempotencyKey));
  }

  public CompletableFuture<Optional<StoredRow>> writeReturningRowAsync(
      Write write, @Nullable String idempotencyKey) {
    if (!write.leavesOneRow()) {
      return CompletableFuture.failedFuture(
          new LodestarException(
              ErrorCode.INVALID_ARGUMENT, "only a single upsert or update can return its row"));
    }
    return submitWrite(write, idempotencyKey)
        .thenCompose(
            result ->
                result instanceof WriteResult.Applied applied
                    ? ReturnedRows.fetchRow(
                            this, write.encodeKey(getSchema()), applied.bucket(), applied.offset())
                        .thenApply(
                            row ->
                                Optional.of(new StoredRow(row, applied.bucket(), applied.offset())))
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Returns the row as of the last acknowledged write to its key, or a later one. */
  public Optional<StoredRow> lookupRow(Row key) {
    return await(() -> lookupRowAsync(key));
  }

  public CompletableFuture<Optional<StoredRow>> lookupRowAsync(Row key) {
    var future = new CompletableFuture<Optional<StoredRow>>();
    return submit(
        future,
        schema ->
            new KeyLookup(
                context, bindKey(schema, key).toKey(), new FutureCallbacks.ForLookup(future)));
  }

  /** Looks up many keys at once. The results are in the order of the keys, and are no snapshot. */
  public List<Optional<StoredRow>> lookupRows(List<Row> keys) {
    return await(() -> lookupRowsAsync(keys));
  }

  public CompletableFuture<List<Optional<StoredRow>>> lookupRowsAsync(List<Row> keys) {
    List<CompletableFuture<Optional<StoredRow>>> futures = new ArrayList<>(keys.size());
    RequestBuffer buffer = newRequestBuffer();
    try {
      for (Row key : keys) {
        var callback = new FutureCallbacks.ForLookup(new CompletableFuture<>());
        buffer.addLookup(applyWithSchema(schema -> bindKey(schema, key)), callback);
        futures.add(callback.future());
      }
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(newRejection(e));
    } catch (LodestarException e) {
      return CompletableFuture.failedFuture(e);
    }
    buffer.submit();
    return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Returns the rows that share a bucket key, in an unspecified order. The stream fetches them a
   * page at a time, and each page reflects every write acknowledged before it was requested.
   */
  public Stream<StoredRow> scanBucketKey(Row bucketKey) {
    RowPage firstPage = await(() -> scanBucketKeyAsync(bucketKey, null));
    return Stream.iterate(
            firstPage,
            Objects::nonNull,
            page ->
                page.nextKey() == null
                    ? null
                    : await(() -> scanBucketKeyAsync(bucketKey, page.nextKey())))
        .flatMap(page -> page.rows().stream());
  }

  /**
   * Fetches one page of at most {@code maxRowCount} rows and about 1 MiB.
   *
   * @param afterKey null, or {@link RowPage#nextKey} of the previous page. That row need no longer
   *     exist.
   */
  public RowPage scanBucketKey(Row bucketKey, @Nullable Row afterKey, int maxRowCount) {
    return await(() -> scanBucketKeyAsync(bucketKey, afterKey, maxRowCount));
  }

  /**
   * Fetches one page. {@code afterKey} is null, or {@link RowPage#nextKey} of the previous page.
   */
  public CompletableFuture<RowPage> scanBucketKeyAsync(Row bucketKey, @Nullable Row afterKey) {
    return scanBucketKeyAsync(bucketKey, afterKey, Integer.MAX_VALUE);
  }

  /** See {@link #scanBucketKey(Row, Row, int)}. */
  public CompletableFuture<RowPage> scanBucketKeyAsync(
      Row bucketKey, @Nullable Row afterKey, int maxRowCount) {
    var future = new CompletableFuture<RowPage>();
    return submit(
        future,
        schema -> {
          var prefix = new RowBuilder(schema);
          bucketKey.assignKeyTo(prefix, schema.getBucketKey());
          return new PageLookup(
              context,
              prefix.toBucketKey(),
              afterKey == null ? new byte[0] : bindKey(schema, afterKey).toKey(),
              maxRowCount,
              future);
        });
  }

  /** Starts the description of a scan of the rows, now or at an earlier position. */
  public TableScan newScan() {
    return new TableScan(this);
  }

  /** Returns a buffer for one thread that submits encoded requests with callbacks. */
  public RequestBuffer newRequestBuffer() {
    return new RequestBuffer(context, dispatcher, timeoutNanos);
  }

  /** Returns the committed offsets of this table's named stream readers. */
  public NamedReaders getReaders() {
    return new NamedReaderClient(context);
  }

  /** Opens a stream of this table's changes. Its start and end are fixed when this returns. */
  public ChangeStream openStream(StreamOptions options) {
    return SessionStream.awaitOpening(context.getClient(), () -> openStreamAsync(options));
  }

  public CompletableFuture<ChangeStream> openStreamAsync(StreamOptions options) {
    // Old changes do not reveal a schema change, so the stream starts with the current schema.
    return SessionStream.guardOpening(
        context.getClient(),
        options.fixedSchema() != null
            ? SessionStream.open(context, options)
            : context.refreshInfo().thenCompose(unused -> SessionStream.open(context, options)));
  }

  private <T> T applyToRefreshedSchema(Schema schema, Function<Schema, T> function) {
    try {
      return function.apply(schema);
    } catch (UnknownColumnException e) {
      throw context.getDefinition().toUnknownColumnFailure(e);
    }
  }

  private CompletableFuture<WriteResult> submitWrite(Write write, @Nullable String idempotencyKey) {
    var future = new CompletableFuture<WriteResult>();
    var callback = new FutureCallbacks.ForWrite(future);
    if (idempotencyKey == null) {
      return submit(
          future,
          schema ->
              new WriteRequest(context, write.encode(schema), null, callback)
                  .setEncoder(schema, write::encode));
    }
    Function<Schema, Request> encoder =
        schema ->
            new WriteRequest(
                    context, write.encode(schema), KeyIdentity.ofOwnKey(idempotencyKey), callback)
                .setEncoder(schema, write::encode);
    try {
      dispatcher.submit(List.of(encoder.apply(getSchema())), timeoutNanos);
    } catch (SchemaMismatchException e) {
      // It has no order among other writes, so it can wait for the schema without blocking.
      context
          .joinNextRefresh()
          .thenAccept(
              info -> submitOrProbe(info.schema(), encoder, write, idempotencyKey, callback))
          .exceptionally(
              failure -> {
                Throwable cause = FutureFailures.unwrapFailure(failure);
                future.completeExceptionally(
                    cause instanceof IllegalArgumentException invalid
                        ? newRejection(invalid)
                        : cause);
                return null;
              });
    } catch (IllegalArgumentException e) {
      future.completeExceptionally(newRejection(e));
    } catch (LodestarException e) {
      future.completeExceptionally(e);
    }
    return future;
  }

  private void submitOrProbe(
      Schema refreshed,
      Function<Schema, Request> encoder,
      Write write,
      String idempotencyKey,
      WriteCallback callback) {
    Request request;
    try {
      request = applyToRefreshedSchema(refreshed, encoder);
    } catch (SchemaMismatchException e) {
      byte[] probe =
          RepetitionProbes.encodeProbes(refreshed, schema -> List.of(write.encode(schema)), e)
              .get(0);
      request = new WriteRequest(context, probe, KeyIdentity.ofOwnKey(idempotencyKey), callback);
    }
    dispatcher.submit(List.of(request), timeoutNanos);
  }

  private <T> CompletableFuture<T> submit(
      CompletableFuture<T> future, Function<Schema, Request> encoder) {
    try {
      dispatcher.submit(List.of(applyWithSchema(encoder)), timeoutNanos);
    } catch (IllegalArgumentException e) {
      if (e instanceof SchemaMismatchException
          && !context.getClient().getEnvironment().isBlockingAllowed()) {
        context
            .joinNextRefresh()
            .whenComplete(
                (info, cause) ->
                    future.completeExceptionally(
                        cause == null
                            ? findRejection(info.schema(), encoder)
                            : FutureFailures.unwrapFailure(cause)));
      } else {
        future.completeExceptionally(newRejection(e));
      }
    } catch (LodestarException e) {
      future.completeExceptionally(e);
    }
    return future;
  }

  /** A request that has become valid is not sent, since later writes may have overtaken it. */
  private RuntimeException findRejection(Schema refreshed, Function<Schema, Request> encoder) {
    try {
      var unused = applyToRefreshedSchema(refreshed, encoder);
      return new LodestarException(
          ErrorCode.UNAVAILABLE,
          "the request needs a later schema, and an event loop cannot wait for the schema; submit it again");
    } catch (IllegalArgumentException e) {
      return newRejection(e);
    } catch (RuntimeException e) {
      return e;
    }
  }

  private <T> T await(Supplier<CompletableFuture<T>> call) {
    return context.getClient().await(call);
  }

  private WriteResult awaitWrite(Supplier<CompletableFuture<WriteResult>> call) {
    return context.getClient().awaitMutation(call);
  }

  private static RowBuilder bindKey(Schema schema, Row key) {
    var builder = new RowBuilder(schema);
    key.assignKeyTo(builder, schema.getPrimaryKey());
    return builder;
  }

  private static LodestarException newRejection(IllegalArgumentException cause) {
    return new LodestarException(
        ErrorCode.INVALID_ARGUMENT, String.valueOf(cause.getMessage()), cause);
  }
}
