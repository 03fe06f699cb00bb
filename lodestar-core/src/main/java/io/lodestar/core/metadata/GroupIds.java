package io.lodestar.core.metadata;

/** Packs a table id and a bucket number into the id of a Raft group. */
public final class GroupIds {
  /** The controller's group. Table ids start at 1. */
  public static final long CONTROLLER = 0;

  private GroupIds() {}

  public static long of(int tableId, int bucket) {
    return ((long) tableId << 32) | bucket;
  }

  public static int getTableId(long groupId) {
    return (int) (groupId >>> 32);
  }

  public static int getBucket(long groupId) {
    return (int) groupId;
  }

  /**
   * Returns the id under which a WAL stores the idempotency keys of the bucket {@code groupId}, or
   * the reverse.
   */
  public static long getCompanion(long groupId) {
    return groupId ^ Long.MIN_VALUE;
  }

  public static boolean isCompanion(long groupId) {
    return groupId < 0;
  }

  /** Returns the shard that hosts {@code groupId} on a node with {@code shardCount} shards. */
  public static int getShard(long groupId, int shardCount) {
    return Math.floorMod(getTableId(groupId) + getBucket(groupId), shardCount);
  }

  public static String format(long groupId) {
    return groupId == CONTROLLER ? "controller" : getTableId(groupId) + "/" + getBucket(groupId);
  }
}
