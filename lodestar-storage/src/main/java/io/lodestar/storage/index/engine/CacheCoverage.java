package io.lodestar.storage.index.engine;

/**
 * What the row cache holds of a bucket at a flush, which can spare the engine merges.
 *
 * @param liveLength the length of the bucket's rows if all are cached, so that lookups read no run
 * @param supersededGeneration the flushes up to this generation hold no current row that a later
 *     one lacks. Whatever was stored before the restart has generation 0.
 */
public record CacheCoverage(long liveLength, long supersededGeneration) {
  public static final long NO_GENERATION = -1;

  /** Lookups of the bucket read from the engine. */
  public static final CacheCoverage PARTIAL = new CacheCoverage(-1, NO_GENERATION);

  /** The bucket may become fully cached. */
  public static final CacheCoverage LOADING = new CacheCoverage(Long.MAX_VALUE, NO_GENERATION);

  public boolean isPartial() {
    return liveLength < 0;
  }
}
