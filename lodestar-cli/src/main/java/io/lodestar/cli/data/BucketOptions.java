package io.lodestar.cli.data;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin of the commands that can read a subset of the buckets. */
final class BucketOptions {
  @Option(
      names = "--buckets",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "BUCKET",
      description = "Reads only these buckets. Default: all.")
  private @Nullable List<Integer> buckets;

  /** Returns null for all buckets. */
  @Nullable List<Integer> getBuckets() {
    return buckets;
  }
}
