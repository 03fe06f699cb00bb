package io.lodestar.client;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.client.internal.BucketCommands;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.core.runtime.FutureFailures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Waits until every bucket's log has a table's schema. From then on no leader accepts a write that
 * uses earlier names, even if its node is cut off from the controller.
 */
final class SchemaBarrier {
  /** The answer for this token is ignored. */
  private static final WriterToken UNUSED_TOKEN = new WriterToken(0, 1, 0, 0);

  private SchemaBarrier() {}

  /** Fails with {@link OutcomeUnknownException} if a bucket does not answer. */
  static CompletableFuture<TableInfo> awaitLogged(
      CompletableFuture<Table> opening, TableInfo altered, Executor loop) {
    return opening
        .thenComposeAsync(
            table -> {
              checkState(
                  table.getInfo().uuid().equals(altered.uuid()),
                  "the name now belongs to another table");
              ClientInternals.getContext(table).getClient().updateTableInfo(altered);
              // A leader logs a request's schema before it evaluates it. This one changes nothing.
              return BucketCommands.sendToAllAsync(
                  table,
                  (output, bucket) ->
                      WriterCommands.writeFindCompletedCheckpoint(output, bucket, UNUSED_TOKEN, 0));
            },
            loop)
        .handle(
            (results, failure) -> {
              if (failure != null) {
                throw new OutcomeUnknownException(
                    "table '%s' was altered, but a bucket may still accept writes with the earlier names, or use the earlier TTL, until its node learns of that: %s"
                        .formatted(
                            altered.name(), FutureFailures.unwrapFailure(failure).getMessage()),
                    failure);
              }
              return altered;
            });
  }
}
