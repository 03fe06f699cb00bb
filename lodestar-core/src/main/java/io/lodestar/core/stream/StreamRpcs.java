package io.lodestar.core.stream;

import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls that find offsets, served by the endpoint of the shard that leads a bucket. */
public final class StreamRpcs {
  /** The cut number of a bucket that has never prepared a part of a transaction. */
  public static final long NO_CUT_NUMBER = -1;

  /** The offset of such a bucket's first prepare. */
  public static final long NO_PREPARE_OFFSET = Long.MAX_VALUE;

  /** Which offset to find. Each covers every write that was acknowledged before the call. */
  public enum OffsetKind {
    END,
    /** The first change at or after the timestamp, or the end. */
    AT_TIME,
    /** The first change after the timestamp, once no change up to it can be added. */
    AS_OF_TIME,
    /** The end offset in a cut, whose number the request has in the place of a timestamp. */
    CUT
  }

  /** The outcome for one bucket. */
  public enum Outcome {
    FOUND,
    /** The offset is at most the hot start offset, and cold history has to be searched. */
    IN_HISTORY,
    /** By the cluster time, the timestamp has not passed. */
    IN_FUTURE,
    /** The leader cannot tell yet whether its timestamps resolve the time rightly. */
    UNVERIFIED,
    /** A transaction that may be in the cut is still unresolved. */
    CUT_BLOCKED,
    /** The bucket has no offset for that cut. A later cut can succeed. */
    CUT_INVALID,
    NOT_LEADER,
    UNKNOWN_BUCKET
  }

  /**
   * {@code termOffsets} has, by bucket, an offset whose term is needed instead of the found one's.
   */
  public record OffsetRequest(
      TableReference table,
      List<Integer> buckets,
      OffsetKind kind,
      long timestampMicros,
      Map<Integer, Long> termOffsets) {}

  /**
   * The answer for one bucket. {@code leaderId} is a hint unless the leader answered.
   *
   * @param lastReplacingEpoch a position from before this epoch is valid only by its term
   * @param term the id of the term that wrote the change before the offset, or a placeholder
   * @param blocker for {@link Outcome#CUT_BLOCKED}, the transaction and its coordinator
   */
  public record BucketOffsets(
      int bucket,
      Outcome outcome,
      int leaderId,
      long hotStartOffset,
      long tieredOffset,
      long offset,
      int epoch,
      long epochStartOffset,
      int lastReplacingEpoch,
      int term,
      List<UnreliableTimes.Range> unreliableTimes,
      long cutNumber,
      @Nullable String blocker) {}

  /**
   * For {@link OffsetKind#CUT}, {@code linkedTableIds} has the tables with which the buckets have
   * exchanged transaction messages.
   */
  public record OffsetResponse(List<BucketOffsets> buckets, Set<Integer> linkedTableIds) {}

  /** The handler checks the permission, once it has resolved the table's name. */
  public static final RpcMethod<OffsetRequest, OffsetResponse> FIND_OFFSETS =
      RpcMethod.of(
          "stream.findOffsets",
          OffsetRequest.class,
          OffsetResponse.class,
          Permission.AUTHENTICATED);

  private StreamRpcs() {}
}
