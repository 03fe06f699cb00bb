package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes each delta of the newest metadata once, since most nodes ask for the same one. */
public final class DeltaCache {
  private static final int MAX_ENTRY_COUNT = 16;

  private final Map<Long, byte[]> deltasByBaseVersion = new HashMap<>();
  private long version;

  /** Returns the encoded changes after {@code knownVersion}, or null if there are none. */
  public byte @Nullable [] getDelta(ClusterMetadata metadata, long knownVersion) {
    if (knownVersion >= metadata.version()) {
      return null;
    }
    if (version != metadata.version() || deltasByBaseVersion.size() > MAX_ENTRY_COUNT) {
      version = metadata.version();
      deltasByBaseVersion.clear();
    }
    return deltasByBaseVersion.computeIfAbsent(
        knownVersion, base -> MetadataCodec.encode(metadata, base));
  }
}
