package io.lodestar.client;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.dispatch.Dispatcher;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.internal.transaction.TransactionCall;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. It is thread-safe, and batches the requests of all its threads.
 *
 * <pre>{@code
 * try (Lodestar client = Lodestar.connectToCluster("localhost:7400")) {
 *   Table inventory = client.openTable("inventory");
 *   inventory.upsertRow(Row.of("sku", "milk").withValue("stock", 12));
 * }
 * }</pre>
 *
 * <p>Futures complete, and callbacks run, on the client's event loop, so they must not block. A
 * blocking method called there throws {@link IllegalStateException}.
 */
public final class Lodestar implements AutoCloseable {
  // ClientInternals reads these three fields by name.
  private final ClientContext context;
  private final Dispatcher dispatcher;
  private final Function<TableContext, Table> handleFactory;

  private final Admin admin;
  private final @Nullable NettyEnvironment ownedEnvironment;

  private Lodestar(ClientContext context, @Nullable NettyEnvironment ownedEnvironment) {
    this.context = context;
    this.ownedEnvironment = ownedEnvironment;
    dispatcher = new Dispatcher(context);
    handleFactory = table -> new Table(table, dispatcher, context.getConfig().requestTimeout());
    admin = new Admin(context, info -> reopenTableAsync(info.name(), info.uuid()));
  }

  /** Creates a client for {@code HOST:PORT[,HOST:PORT...]}. Connections open on demand. */
  public static Lodestar connectToCluster(String servers) {
    return connectToCluster(ClientConfig.of(servers));
  }

  /** Creates a client with an event loop of its own. */
  public static Lodestar connectToCluster(ClientConfig config) {
    var environment = NettyEnvironment.forClient(config.toTransportConfig());
    environment.pinFirstCluster();
    return new Lodestar(
        new ClientContext(config, environment, environment.newEventLoop("lodestar-client")),
        environment);
  }

  /**
   * Creates a client on an event loop that other clients may share. It has its own connections and
   * sessions. The environment supplies the credentials, and stays open when the client closes.
   */
  public static Lodestar connectToCluster(
      ClientConfig config, Environment environment, EventLoop loop) {
    return new Lodestar(new ClientContext(config, environment, loop), null);
  }

  /** Fetches a table's schema and routing. Fails with {@link ErrorCode#NOT_FOUND}. */
  public Table openTable(String name) {
    return context.await(() -> openTableAsync(name));
  }

  public CompletableFuture<Table> openTableAsync(String name) {
    return context.openTable(name).thenApply(handleFactory);
  }

  /**
   * Opens the table with {@code uuid}, even if it was renamed. If it was dropped, this opens the
   * one that has {@code lastName} now, so compare the result's UUID.
   */
  public Table reopenTable(String lastName, UUID uuid) {
    return context.await(() -> reopenTableAsync(lastName, uuid));
  }

  public CompletableFuture<Table> reopenTableAsync(String lastName, UUID uuid) {
    return context.openTable(lastName, uuid).thenApply(handleFactory);
  }

  /** Creates and opens a table. Fails with {@link ErrorCode#ALREADY_EXISTS}. */
  @CanIgnoreReturnValue
  public Table createTable(TableSpec spec) {
    return context.awaitMutation(() -> createTableAsync(spec));
  }

  public CompletableFuture<Table> createTableAsync(TableSpec spec) {
    return admin
        .createTableAsync(spec)
        .thenCompose(
            info ->
                reopenTableAsync(info.name(), info.uuid())
                    .exceptionally(
                        failure -> {
                          throw describeOpenFailure(info.name(), failure);
                        })
                    .thenApply(
                        table -> {
                          if (!table.getInfo().uuid().equals(info.uuid())) {
                            throw new LodestarException(
                                ErrorCode.NOT_FOUND,
                                "table '" + info.name() + "' was created, and dropped again");
                          }
                          return table;
                        }));
  }

  /** Any other exception would say that the call had no effect, although the table exists. */
  private static LodestarException describeOpenFailure(String name, Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
    return cause instanceof LodestarException e && e.getCode() == ErrorCode.NOT_FOUND
        ? e
        : new OutcomeUnknownException(
            "table '" + name + "' was created, but opening it failed: " + cause.getMessage(),
            cause);
  }

  /**
   * Applies all operations of {@code transaction} or none, at most once, and returns when they are
   * durable and visible. It is not ordered with this client's other incomplete writes. The message
   * of an invalid operation's exception starts with its index, as in {@code ops[2]}.
   */
  public TransactionResult commitTransaction(Transaction transaction) {
    return context.awaitMutation(() -> commitTransactionAsync(transaction));
  }

  /** See {@link #commitTransactionAsync(Transaction, String)}. */
  public TransactionResult commitTransaction(Transaction transaction, String idempotencyKey) {
    return context.awaitMutation(() -> commitTransactionAsync(transaction, idempotencyKey));
  }

  public CompletableFuture<TransactionResult> commitTransactionAsync(Transaction transaction) {
    return TransactionCall.commitTransaction(this, transaction.getOperations(), null);
  }

  /**
   * Commits a transaction at most once, whichever client or process repeats it with the same key.
   * The rules of {@link Table#writeAsync(Write, String)} apply. A transaction on other rows may not
   * notice that its key has been used.
   */
  public CompletableFuture<TransactionResult> commitTransactionAsync(
      Transaction transaction, String idempotencyKey) {
    return TransactionCall.commitTransaction(
        this, transaction.getOperations(), KeyIdentity.ofOwnKey(idempotencyKey));
  }

  /**
   * Returns a cut: the exclusive end offsets of each of {@code tables}, in their order. Together
   * they have each transaction whole or not at all, and every write that was acknowledged before
   * the call. Pass them to {@code TableScan.asOfEndOffsets}, or as the start or end of a stream.
   */
  public List<TablePosition> findCut(List<Table> tables) {
    return context.await(() -> findCutAsync(tables));
  }

  public CompletableFuture<List<TablePosition>> findCutAsync(List<Table> tables) {
    List<TableContext> contexts = tables.stream().map(ClientInternals::getContext).toList();
    if (!contexts.stream().allMatch(table -> table.getClient().equals(context))) {
      return CompletableFuture.failedFuture(
          new LodestarException(
              ErrorCode.INVALID_ARGUMENT, "a table of the cut was opened by another client"));
    }
    return context.failOnClose(CutFinder.findCut(contexts), ClientContext::newClosedException);
  }

  public Admin getAdmin() {
    return admin;
  }

  /**
   * Waits for the submitted writes and lookups, unless it is called on an event loop, and closes.
   */
  @Override
  public void close() {
    dispatcher.close();
    context.close();
    if (ownedEnvironment != null) {
      ownedEnvironment.close();
    }
  }
}
