package io.lodestar.flink.random;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** What a seed can add to a streaming query with failovers and rescaling. */
enum Variant {
  /** The query can use a computed column, and the sink declares one before its columns. */
  COMPUTED_COLUMN(0.5),
  /** The query selects the offset and has a lower bound on it. */
  METADATA_COLUMNS(0.5),
  /** The left table has a {@code WATERMARK} clause, so the job has no progress markers. */
  WATERMARK(0.25),
  /** The left table gets rows in the order of their event time, and the query has windows. */
  WINDOWS(0.2),
  ADAPTIVE_SCHEDULER(0.4),
  AUTOMATIC_MODE(0.3),
  /** The query also runs as a batch job. */
  BATCH_RUN(0.3),
  /** The query also runs as a streaming job with bounded sources. */
  BOUNDED_RUN(0.3),
  /** The first fault resumes a savepoint that is not the job's newest. */
  OLDER_SAVEPOINT(0.4),
  /** A task is paused and replaced, and continues when its replacement has caught up. */
  PAUSED_TASK(0.4),
  /** A predicate divides the query into two branches, between which its rows move. */
  UNION(0.5),
  /**
   * Each branch is a statement of its own, and another writes the whole query to a second table.
   */
  STATEMENT_SET(0.4);

  /** These seeds have no variant. */
  private static final long LAST_PLAIN_SEED = 12;

  private final double probability;

  Variant(double probability) {
    this.probability = probability;
  }

  static Set<Variant> drawVariants(long seed) {
    var data = new RandomData(~seed);
    Set<Variant> variants = EnumSet.noneOf(Variant.class);
    Arrays.stream(values())
        .filter(variant -> seed > LAST_PLAIN_SEED && data.drawChance(variant.probability))
        .forEach(variants::add);
    return variants;
  }
}
