package io.lodestar.server.rebuild;

import io.lodestar.history.metadata.HistoryStore;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether a long read of history continues from a newer head, after compaction and
 * collection have replaced a file of its own.
 */
public final class UnreadableFiles {
  private final Set<String> fileNames = new HashSet<>();

  /** Returns whether {@code failure} is the first one that some unreadable file has caused. */
  public boolean recordFailure(Throwable failure) {
    return HistoryStore.findUnreadableFile(failure).map(fileNames::add).orElse(false);
  }
}
