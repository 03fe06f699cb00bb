package io.lodestar.server.tiering;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.ChangeEncoder;
import io.lodestar.parquet.EncodedChanges;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/** The idle encoders of a node, which all its shards share. Thread-safe. */
final class TieringEncoderPool {
  /** An encoder takes a few MiB, and up to about 20 MiB for a wide table with large rows. */
  private static final long HEAP_BYTES_PER_ENCODER = 256L << 20;

  private final int maxIdleCount;

  /** The most recently used first. */
  private final ArrayDeque<ChangeEncoder> idleEncoders = new ArrayDeque<>();

  TieringEncoderPool(long heapBytes) {
    maxIdleCount = Math.clamp(heapBytes / HEAP_BYTES_PER_ENCODER, 1, 64);
  }

  /** See {@link ChangeEncoder#encodeChanges}. An encoder that fails is discarded. */
  EncodedChanges encodeChanges(Schema schema, List<ChangeBatch> batches) throws IOException {
    ChangeEncoder encoder = takeEncoder(schema).orElseGet(() -> new ChangeEncoder(schema));
    EncodedChanges encoded = encoder.encodeChanges(batches);
    returnEncoder(encoder);
    return encoded;
  }

  private synchronized Optional<ChangeEncoder> takeEncoder(Schema schema) {
    Optional<ChangeEncoder> encoder =
        idleEncoders.stream().filter(idle -> idle.getSchema().equals(schema)).findFirst();
    encoder.ifPresent(idleEncoders::remove);
    return encoder;
  }

  private synchronized void returnEncoder(ChangeEncoder encoder) {
    idleEncoders.addFirst(encoder);
    if (idleEncoders.size() > maxIdleCount) {
      idleEncoders.removeLast();
    }
  }
}
