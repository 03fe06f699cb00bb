package io.lodestar.core.admin;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a declaration that nodes are lost would give up.
 *
 * @param id changes with the decisions of the plan, so that only a reviewed plan is applied
 * @param unreachableNodeIds the other members that do not answer, whose logs the plan lacks
 * @param losesControllerMajority whether changes to tables that no survivor has seen are undone
 * @param discardedVersionCount the versions of the metadata that some running nodes have acted on,
 *     but that none has in full
 * @param buckets the buckets that may lose acknowledged writes
 * @param transactionIds the unfinished transactions that involve those buckets
 * @param transactionRanges the changes that may belong to finished transactions that lose a part
 */
public record LossPlan(
    String id,
    List<Integer> nodeIds,
    List<Integer> unreachableNodeIds,
    boolean losesControllerMajority,
    long discardedVersionCount,
    List<BucketLoss> buckets,
    List<String> transactionIds,
    List<TransactionRange> transactionRanges) {
  /** How a bucket continues. */
  public enum Action {
    /** From the best surviving log, or from history if that is longer or differs. */
    CONTINUE,
    /** From history alone, because no surviving node has a log. */
    RESET,
    /** Not until an unreachable replica returns or is declared lost too. */
    WAIT
  }

  /**
   * One bucket. All offsets are exclusive ends, and null if unknown. Acknowledged writes beyond
   * both {@code historyEndOffset} and {@code committedEndOffset} may be lost.
   *
   * @param sourceNodeId the node with the best surviving log
   * @param historyEndMicros the timestamp of the last change in history
   * @param committedEndOffset the end of the changes that this node knows to be committed
   * @param logEndOffset the end of its log. The changes between the two take effect, although the
   *     lost nodes may have answered their requests otherwise.
   * @param uncertainChanges the first of those changes
   */
  public record BucketLoss(
      String table,
      int bucket,
      Action action,
      @Nullable Integer sourceNodeId,
      @Nullable Long historyEndOffset,
      @Nullable Long historyEndMicros,
      @Nullable Long committedEndOffset,
      @Nullable Long logEndOffset,
      List<UncertainChange> uncertainChanges) {}

  /** A change whose commit is unknown. {@code key} has the text of each key column. */
  public record UncertainChange(long offset, String type, Map<String, String> key) {}

  /**
   * One bucket's offsets from {@code startOffset} to the declaration. The end is not known before,
   * because history can still publish files of the lost nodes.
   */
  public record TransactionRange(String table, UUID tableUuid, int bucket, long startOffset) {}

  /** Returns whether the declaration may give up anything, or rests on incomplete knowledge. */
  public boolean needsConfirmation() {
    return losesControllerMajority
        || discardedVersionCount > 0
        || !buckets.isEmpty()
        || !unreachableNodeIds.isEmpty();
  }
}
