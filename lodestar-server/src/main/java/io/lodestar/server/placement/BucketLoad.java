package io.lodestar.server.placement;

/**
 * The size and the load of a bucket, as its leader measures them.
 *
 * @param requestsPerSecond the writes and lookups that it has sustained for minutes, or {@link
 *     #UNKNOWN_RATE} while its leader is too new to know
 */
public record BucketLoad(long rowCount, long requestsPerSecond) {
  public static final long UNKNOWN_RATE = -1;
  public static final BucketLoad UNKNOWN = new BucketLoad(0, UNKNOWN_RATE);

  /** Returns this load with the rate of {@code previous}, if its own is unknown. */
  public BucketLoad inheritRate(BucketLoad previous) {
    return requestsPerSecond == UNKNOWN_RATE
        ? new BucketLoad(rowCount, previous.requestsPerSecond)
        : this;
  }
}
