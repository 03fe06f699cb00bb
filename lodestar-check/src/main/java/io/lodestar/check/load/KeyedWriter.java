package io.lodestar.check.load;

import io.lodestar.check.endpoint.Endpoint;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.testkit.event.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Repeats writes under their idempotency keys, at once and up to 200 writes later. */
final class KeyedWriter {
  private static final int REMEMBERED_WRITE_COUNT = 200;

  private record KeyedWrite(long writeId, List<Operation> operations, String key) {}

  private final RecordingClient client;
  private final RequestGenerator generator;
  private final List<Endpoint> endpoints;
  private final List<KeyedWrite> recentWrites = new ArrayList<>();

  KeyedWriter(RecordingClient client, RequestGenerator generator, List<Endpoint> endpoints) {
    this.client = client;
    this.generator = generator;
    this.endpoints = endpoints;
  }

  /** Sends a new write and an earlier one through all endpoints concurrently. */
  void submitWrites() {
    if (recentWrites.size() == REMEMBERED_WRITE_COUNT) {
      recentWrites.removeFirst();
    }
    recentWrites.add(
        new KeyedWrite(client.allocateId(), generator.drawWrite(), IdempotencyKeys.generateKey()));
    KeyedWrite earlier = recentWrites.get(ThreadLocalRandom.current().nextInt(recentWrites.size()));
    Stream.of(recentWrites.getLast(), earlier)
        .flatMap(
            write ->
                endpoints.stream()
                    .map(
                        endpoint ->
                            client.submitWrite(
                                endpoint, write.writeId(), write.operations(), write.key())))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
