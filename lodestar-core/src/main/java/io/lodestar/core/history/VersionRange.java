package io.lodestar.core.history;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The rows of {@code bucket} that are live after its changes below {@code endOffset}, and whose
 * versions are in {@code [startVersion, endVersion)}.
 */
public record VersionRange(int bucket, long startVersion, long endVersion, long endOffset) {
  public VersionRange {
    checkArgument(bucket >= 0, "bucket=%s is negative", bucket);
    checkArgument(
        startVersion >= 0 && startVersion <= endVersion && endVersion <= endOffset,
        "versions %s..%s are outside 0..endOffset=%s",
        startVersion,
        endVersion,
        endOffset);
  }

  public static VersionRange ofAllRows(int bucket, long endOffset) {
    return new VersionRange(bucket, 0, endOffset, endOffset);
  }

  public VersionRange withVersions(long newStartVersion, long newEndVersion) {
    return new VersionRange(bucket, newStartVersion, newEndVersion, endOffset);
  }
}
