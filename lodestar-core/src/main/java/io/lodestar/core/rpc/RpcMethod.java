package io.lodestar.core.rpc;

import io.lodestar.core.security.Grant;
import io.lodestar.core.security.Permission;
import java.util.function.Function;

/**
 * The signature of a remote call, declared once as a constant that both sides use.
 *
 * @param tableName extracts the table on which the caller needs {@code permission}
 */
public record RpcMethod<Q, R>(
    String name,
    Class<Q> requestType,
    Class<R> responseType,
    Permission permission,
    Function<Q, String> tableName) {

  /**
   * Declares a method that needs {@code permission} on the whole cluster. A method whose request
   * identifies a table by id declares {@link Permission#AUTHENTICATED}, and its handler calls
   * {@link RpcContext#checkPermission}.
   */
  public static <Q, R> RpcMethod<Q, R> of(
      String name, Class<Q> requestType, Class<R> responseType, Permission permission) {
    return new RpcMethod<>(name, requestType, responseType, permission, unused -> Grant.ALL_TABLES);
  }

  /** Declares a method that needs {@code permission} on the table that its request names. */
  public static <Q, R> RpcMethod<Q, R> ofTable(
      String name,
      Class<Q> requestType,
      Class<R> responseType,
      Permission permission,
      Function<Q, String> tableName) {
    return new RpcMethod<>(name, requestType, responseType, permission, tableName);
  }
}
