package io.lodestar.core.admin;

/** The structure of {@link ClusterMetadata#version}. */
public final class MetadataVersions {
  /**
   * A forced recovery of the controller skips the versions that the lost majority may have used.
   */
  public static final long RECOVERY_INCREMENT = 1L << 32;

  private MetadataVersions() {}

  /** Returns the number of forced recoveries before {@code version}. */
  public static long countRecoveries(long version) {
    return version / RECOVERY_INCREMENT;
  }
}
