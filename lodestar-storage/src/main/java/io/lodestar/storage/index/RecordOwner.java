package io.lodestar.storage.index;

/**
 * The cache's account of one bucket, from its opening or last clearing on.
 *
 * <p>A bucket is resident while all its rows are cached. Eviction moves a resident bucket's records
 * first as survivors and then as dirty ones, so that a flush stores them again. The runs on disk
 * then mirror two cycles of the {@link RecordLog}, and the older ones are deleted without a merge.
 * See journal/index-resident-buckets.md.
 */
final class RecordOwner {
  /** How much of the bucket is cached. */
  enum Residency {
    /** No row has been evicted, but the stored ones are not all loaded yet. */
    LOADING,
    RESIDENT,
    PARTIAL
  }

  final int id;
  volatile Residency residency;

  /** Set once the records are no longer the bucket's rows. */
  volatile boolean isAbandoned;

  /** Set from a put until {@link BucketIndex#publishRows}. */
  volatile boolean hasUnpublishedPuts;

  DirtyRows dirtyRows;

  /** Whether the replica answers no request, and so reads no row. */
  boolean isFollower;

  /** The length of this owner's records in the address table. */
  long liveBytes;

  /** How many of them were appended as clean records. Any run may hold their only stored copy. */
  long cleanRecordCount;

  RecordOwner(int id, Residency residency, DirtyRows dirtyRows) {
    this.id = id;
    this.residency = residency;
    this.dirtyRows = dirtyRows;
  }

  boolean isResident() {
    return residency == Residency.RESIDENT;
  }

  boolean isPartial() {
    return residency == Residency.PARTIAL;
  }

  /** Returns whether the rows should leave the cache once they are flushed. */
  boolean isWriteOnly() {
    return isFollower && isPartial();
  }

  /** Ends {@link Residency#LOADING}. {@code isComplete} says whether every stored row was read. */
  void finishLoading(boolean isComplete) {
    if (residency == Residency.LOADING) {
      residency = isComplete ? Residency.RESIDENT : Residency.PARTIAL;
    }
  }
}
