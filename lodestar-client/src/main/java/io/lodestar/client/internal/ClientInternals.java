package io.lodestar.client.internal;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Gives the project's own code the contexts behind the public API. They are private fields, because
 * Java has no visibility between one package and every caller.
 */
public final class ClientInternals {
  private static final VarHandle CLIENT_CONTEXT =
      findContextField(Lodestar.class, ClientContext.class);
  private static final VarHandle TABLE_CONTEXT = findContextField(Table.class, TableContext.class);

  private ClientInternals() {}

  public static ClientContext getContext(Lodestar client) {
    return (ClientContext) CLIENT_CONTEXT.get(client);
  }

  public static TableContext getContext(Table table) {
    return (TableContext) TABLE_CONTEXT.get(table);
  }

  private static VarHandle findContextField(Class<?> owner, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findVarHandle(owner, "context", type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getName() + " has no field 'context' of " + type, e);
    }
  }
}
