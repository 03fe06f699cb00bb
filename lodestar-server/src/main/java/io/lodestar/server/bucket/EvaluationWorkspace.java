package io.lodestar.server.bucket;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.evaluation.Evaluator;

/**
 * The scratch state that a shard's leaders share, because each evaluates and seals an entry in one
 * step. Shared, it stays in the CPU cache, and its size does not depend on the number of buckets.
 */
public final class EvaluationWorkspace {
  final ByteWriter changes = new ByteWriter();
  final ByteWriter records = new ByteWriter();
  final ByteReader operations = new ByteReader();
  final KeyPrefetcher prefetcher = new KeyPrefetcher();

  /** Keeps the compiler from removing the reads that load the CPU cache. */
  long prefetchSum;

  private final LoadingCache<Schema, Evaluator> evaluators =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .weakValues()
          .build(CacheLoader.from(Evaluator::new));

  /** Drops the references to the last request. */
  void releaseInput() {
    operations.clear();
    prefetcher.releaseInput();
  }

  Evaluator getEvaluator(Schema schema) {
    return evaluators.getUnchecked(schema);
  }
}
