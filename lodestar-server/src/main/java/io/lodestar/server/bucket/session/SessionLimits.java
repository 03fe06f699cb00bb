package io.lodestar.server.bucket.session;

import io.lodestar.core.memory.MemoryAccount;

/**
 * What the sessions of one bucket may hold. Results count as in {@link Session#getResultBytes}.
 *
 * @param maxSessionCount the sessions from which no more open
 * @param maxWindowBytes the results from which a session has a proportional window. From twice as
 *     many, it has a small window.
 * @param maxMessageBytes the results from which a rejection is stored without its message
 */
public record SessionLimits(int maxSessionCount, long maxWindowBytes, long maxMessageBytes) {
  /** With a small window in every session, the results then take less than 100 MiB. */
  public static final SessionLimits MAX = new SessionLimits(100_000, 16 << 20, 48 << 20);

  /** A session without results, its slot in the table, and its part of the stored states. */
  public static final int BYTES_PER_SESSION = 256;

  /** Every bucket can take a few clients, whatever the others hold. */
  private static final int MIN_SHARE_BYTES = 64 * BYTES_PER_SESSION;

  /**
   * Lowers the limits so that results, which tiering cannot free, leave space for writes in a WAL
   * of {@code maxWalBytes}.
   *
   * @param sessionBytes the memory of the sessions of all {@code bucketCount} buckets in that WAL
   */
  public SessionLimits limitToWal(long maxWalBytes, long sessionBytes, int bucketCount) {
    long shareBytes =
        sessionBytes < maxWalBytes / 4
            ? maxWalBytes
            : Math.max(MIN_SHARE_BYTES, maxWalBytes / Math.max(1, bucketCount));
    return new SessionLimits(
        maxSessionCount,
        Math.min(maxWindowBytes, shareBytes / 8),
        Math.min(maxMessageBytes, shareBytes));
  }

  /** Returns the limits of each of the {@code bucketCount} buckets that share {@code memory}. */
  public static SessionLimits computeShare(MemoryAccount memory, int bucketCount) {
    if (memory.getUsedBytes() < memory.getLimitBytes() / 2) {
      return MAX;
    }
    long shareBytes = Math.max(MIN_SHARE_BYTES, memory.getLimitBytes() / Math.max(1, bucketCount));
    long hardLimitBytes = memory.isFull() ? shareBytes : Long.MAX_VALUE;
    return new SessionLimits(
        (int) Math.min(MAX.maxSessionCount, hardLimitBytes / BYTES_PER_SESSION),
        Math.min(MAX.maxWindowBytes, shareBytes / 2),
        Math.min(MAX.maxMessageBytes, hardLimitBytes));
  }
}
