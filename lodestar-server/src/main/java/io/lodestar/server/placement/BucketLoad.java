package io.lodestar.server.placement;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * The size and the load of a bucket, as its leader measures them.
 *
 * @param sizeBytes its index on disk, or {@link #UNKNOWN_SIZE} while its leader has none
 * @param requestsPerSecond the writes and lookups that it has sustained for minutes, or {@link
 *     #UNKNOWN_RATE} while its leader is too new to know
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record BucketLoad(long sizeBytes, long requestsPerSecond) {
  public static final long UNKNOWN_SIZE = -1;
  public static final long UNKNOWN_RATE = -1;
  public static final BucketLoad UNKNOWN = new BucketLoad(UNKNOWN_SIZE, UNKNOWN_RATE);

  /** A value is reported again once it has changed by this fraction. */
  public static final double TOLERANCE = 0.25;

  /** Returns this load with the values of {@code previous} in place of its unknown ones. */
  public BucketLoad inheritUnknown(BucketLoad previous) {
    return new BucketLoad(
        sizeBytes == UNKNOWN_SIZE ? previous.sizeBytes : sizeBytes,
        requestsPerSecond == UNKNOWN_RATE ? previous.requestsPerSecond : requestsPerSecond);
  }
}
