package io.lodestar.server.history.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated position of a table's {@code CollectionCycle}.
 *
 * @param fence the fence of the current collection, or of the last one if idle
 * @param head the head that the collection keeps, while it awaits readers
 * @param startAgeMicros the controller's age when {@code phase} began
 * @param pinnedHeads the heads that the last collection spared, if idle
 * @param maxErasedMicros what this step contributes to {@link HistoryErasure}, or 0 in earlier
 *     releases
 */
public record CollectionProgress(
    Phase phase,
    long fence,
    @Nullable String head,
    long startAgeMicros,
    List<String> pinnedHeads,
    long maxErasedMicros) {
  /** The first commit leaves no garbage. */
  public static final CollectionProgress INITIAL =
      new CollectionProgress(Phase.IDLE, 1, null, 0, List.of(), 0);

  public enum Phase {
    IDLE,
    AWAITING_WRITERS,
    AWAITING_READERS
  }
}
