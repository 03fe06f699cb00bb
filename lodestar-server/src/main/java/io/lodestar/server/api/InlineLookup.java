package io.lodestar.server.api;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.server.api.JsonExchanges.newResult;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.row.RowReader;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import io.lodestar.server.http.InlineHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * One lookup of an {@link InlineHandler}. A large row, a full client buffer and every error but a
 * timeout cancel it, so that {@link RowRoutes} serves the request within its budgets.
 */
final class InlineLookup implements LookupCallback {
  private static final int MAX_ROW_BYTES = InlineHandler.MAX_RESPONSE_BYTES / 2;

  private final HttpCall call;
  private final ServerTiming timing = new ServerTiming();
  private final CompletableFuture<byte[]> response = new CompletableFuture<>();
  private boolean isSubmitted;

  private InlineLookup(HttpCall call) {
    this.call = call;
  }

  static CompletableFuture<byte[]> lookUpRow(HttpCall call, Table table, byte[] body) {
    byte[] key = new JsonRequestParser(table.getSchema()).parseKey(body, 0, body.length).toKey();
    var lookup = new InlineLookup(call);
    // On any other thread, the submission could wait for space in the client's buffer.
    getContext(table).getClient().getLoop().execute(() -> lookup.submit(table, key));
    return lookup.response;
  }

  @Override
  public void onRow(RowReader row, int bucket, long version) {
    if (row.sumCellLengths() > MAX_ROW_BYTES) {
      response.cancel(false);
    } else {
      complete(newResult("row", new EncodedRow(row).toProjection(), bucket, "version", version));
    }
  }

  @Override
  public void onNoRow(int bucket) {
    complete(newResult("row", null, bucket, "version", null));
  }

  @Override
  public void onFailure(LodestarException failure) {
    if (isSubmitted && failure.getCode() == ErrorCode.UNAVAILABLE) {
      response.completeExceptionally(new HttpException(503, failure.getMessage()));
    } else {
      response.cancel(false);
    }
  }

  private void submit(Table table, byte[] key) {
    RequestBuffer buffer = table.newRequestBuffer();
    buffer.addLookup(key, 0, key.length, timing.traceLookup(this));
    buffer.submit();
    isSubmitted = true;
  }

  private void complete(Object result) {
    // The JSON of a nested value can be far larger than its cell.
    var body =
        new ByteArrayOutputStream(512) {
          @Override
          public synchronized void write(byte[] source, int offset, int length) {
            if (size() <= InlineHandler.MAX_RESPONSE_BYTES) {
              super.write(source, offset, length);
            }
          }
        };
    try {
      TableApi.writeValue(body, result);
    } catch (IOException | RuntimeException e) {
      response.completeExceptionally(e);
    }
    if (body.size() > InlineHandler.MAX_RESPONSE_BYTES) {
      response.cancel(false);
    } else {
      timing.setHeader(call);
      response.complete(body.toByteArray());
    }
  }
}
