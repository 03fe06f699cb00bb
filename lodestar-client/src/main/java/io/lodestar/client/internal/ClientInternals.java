package io.lodestar.client.internal;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.internal.dispatch.Dispatcher;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gives the project's own code the contexts behind the public API. They are private fields, because
 * Java has no visibility between one package and every caller.
 */
public final class ClientInternals {
  private static final VarHandle CLIENT_CONTEXT =
      findField(Lodestar.class, "context", ClientContext.class);
  private static final VarHandle DISPATCHER =
      findField(Lodestar.class, "dispatcher", Dispatcher.class);
  private static final VarHandle TABLE_CONTEXT =
      findField(Table.class, "context", TableContext.class);
  private static final VarHandle TABLE_TIMEOUT = findField(Table.class, "timeoutNanos", long.class);
  private static final VarHandle HANDLE_FACTORY =
      findField(Lodestar.class, "handleFactory", Function.class);

  private ClientInternals() {}

  /** See {@link ClientContext#openNameBoundTable}. */
  @SuppressWarnings("unchecked")
  public static CompletableFuture<Table> openNameBoundTable(Lodestar client, String name) {
    return getContext(client)
        .openNameBoundTable(name)
        .thenApply((Function<TableContext, Table>) HANDLE_FACTORY.get(client));
  }

  public static ClientContext getContext(Lodestar client) {
    return (ClientContext) CLIENT_CONTEXT.get(client);
  }

  public static TableContext getContext(Table table) {
    return (TableContext) TABLE_CONTEXT.get(table);
  }

  public static Dispatcher getDispatcher(Lodestar client) {
    return (Dispatcher) DISPATCHER.get(client);
  }

  public static long getTimeoutNanos(Table table) {
    return (long) TABLE_TIMEOUT.get(table);
  }

  private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findVarHandle(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getName() + " has no field '" + name + "' of " + type, e);
    }
  }
}
