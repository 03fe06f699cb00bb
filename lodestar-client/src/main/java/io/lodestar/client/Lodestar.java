package io.lodestar.client;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.internal.dispatch.Dispatcher;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
  // ClientInternals reads these two fields by name.
  private final ClientContext context;
  private final Dispatcher dispatcher;

  private final Admin admin;
  private final @Nullable NettyEnvironment ownedEnvironment;

  private Lodestar(ClientContext context, @Nullable NettyEnvironment ownedEnvironment) {
    this.context = context;
    this.ownedEnvironment = ownedEnvironment;
    dispatcher = new Dispatcher(context);
    admin = new Admin(context, this::openTableAsync);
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
    return context
        .openTable(name)
        .thenApply(table -> new Table(table, dispatcher, context.getConfig().requestTimeout()));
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
                openTableAsync(info.name())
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
