package io.lodestar.client.internal;

import io.lodestar.client.LodestarException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/** Sends one of the {@link WriterCommands} to every bucket of a table. */
public final class BucketCommands {
  /** The command defines the meaning of both fields. */
  public record Result(WriteStatus status, long offset) {}

  private record Callback(CompletableFuture<Result> future) implements WriteCallback {
    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      future.complete(new Result(status, offset));
    }

    @Override
    public void onFailure(LodestarException failure) {
      future.completeExceptionally(failure);
    }
  }

  private BucketCommands() {}

  /** Returns the results by bucket. {@code encoder} writes the command of a bucket. */
  public static List<Result> sendToAll(Table table, ObjIntConsumer<ByteWriter> encoder) {
    return ClientInternals.getContext(table)
        .getClient()
        .await(() -> sendToAllAsync(table, encoder));
  }

  public static CompletableFuture<List<Result>> sendToAllAsync(
      Table table, ObjIntConsumer<ByteWriter> encoder) {
    RequestBuffer requests = table.newRequestBuffer();
    var command = new ByteWriter();
    List<CompletableFuture<Result>> futures = new ArrayList<>();
    for (int bucket = 0; bucket < table.getInfo().bucketCount(); bucket++) {
      var callback = new Callback(new CompletableFuture<>());
      command.clear();
      encoder.accept(command, bucket);
      requests.addWrite(command, callback);
      futures.add(callback.future());
    }
    requests.submit();
    return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }
}
