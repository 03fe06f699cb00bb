package io.lodestar.flink;

import static com.google.common.base.Preconditions.checkState;

import org.apache.flink.runtime.util.EnvironmentInformation;

/** Refuses the Flink releases in which the connector would fail later, with a linkage error. */
final class FlinkVersions {
  /** The connector uses internal classes of Flink, which change between minor releases. */
  private static final String SUPPORTED_RELEASE = "2.3";

  private FlinkVersions() {}

  /** Accepts a Flink that does not know its version, as after repackaging. */
  static void checkSupported(String version) {
    checkState(
        version.equals(EnvironmentInformation.UNKNOWN)
            || version.startsWith(SUPPORTED_RELEASE + ".")
            || version.startsWith(SUPPORTED_RELEASE + "-"),
        "the Lodestar connector supports Flink %s.x, but this is Flink %s",
        SUPPORTED_RELEASE,
        version);
  }
}
