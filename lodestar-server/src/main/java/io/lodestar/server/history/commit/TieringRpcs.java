package io.lodestar.server.history.commit;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.bucket.HistoryFence;
import io.lodestar.server.bucket.TieredEnd;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls with which a bucket's leader hands its changes to the controller's leader. */
public final class TieringRpcs {
  /** Announces a file with changes of {@code buckets}. */
  public record BeginFile(int tableId, List<Integer> buckets) {}

  /**
   * What the controller would accept now. The arrays follow the order of the requested buckets.
   *
   * @param stamp the stamp for the file's name
   * @param acceptedOffsets where each range must start
   * @param epochs the oldest bucket epoch from which each range may come
   * @param generation what the writer's blob store must have
   */
  public record FileTerms(
      long stamp, long[] acceptedOffsets, int[] epochs, @Nullable StoreGeneration generation) {}

  /** Offers a durable file. {@code epochs} has the bucket epoch of each of its ranges. */
  public record OfferFile(int tableId, ChangelogFile file, int[] epochs) {}

  /**
   * Asks to refuse ranges of a bucket from epochs below {@code epoch}.
   *
   * @param dropped whether the caller knows that the table was dropped
   */
  public record FenceBucket(
      int tableId, int bucket, int epoch, long completeEndOffset, boolean dropped) {}

  /** Asks how far {@code buckets} are tiered. */
  public record GetTieredOffsets(int tableId, UUID tableUuid, int[] buckets) {}

  /** The ends in a commit whose marker has been written, in the order of the requested buckets. */
  public record TieredOffsets(long[] offsets, long[] timestamps, int[] epochs) {
    /** An incomplete response fails its call, and not the shard that uses it. */
    public TieredOffsets {
      checkArgument(
          offsets != null
              && timestamps != null
              && epochs != null
              && timestamps.length == offsets.length
              && epochs.length == offsets.length,
          "offsets, timestamps and epochs must have the same length");
    }

    public static TieredOffsets of(Head head, int[] buckets) {
      Frontier tiered = head.tiered();
      return new TieredOffsets(
          Arrays.stream(buckets).mapToLong(bucket -> tiered.offsets()[bucket]).toArray(),
          Arrays.stream(buckets).mapToLong(bucket -> tiered.timestamps()[bucket]).toArray(),
          Arrays.stream(buckets).map(head.listEpochs()::getLastEpoch).toArray());
    }

    public TieredEnd getEnd(int index) {
      return new TieredEnd(offsets[index], timestamps[index], epochs[index]);
    }
  }

  /**
   * {@code knownCount} is the sum of the tiered offsets that the caller has for {@code buckets}.
   */
  public record OffsetQuery(int tableId, UUID tableUuid, int[] buckets, long knownCount) {}

  /** Asks for the offsets of many tables. */
  public record PollTieredOffsets(List<OffsetQuery> tables) {}

  /** By table id. It omits the tables whose history the controller has not read, or has dropped. */
  public record PolledOffsets(Map<Integer, TieredOffsets> offsetsByTable) {}

  /** Asks a node to tier a table without waiting for the tiering interval. */
  public record StartRound(int tableId) {}

  /** The one call from the controller's leader to a node. */
  public static final RpcMethod<StartRound, Empty> START_ROUND =
      RpcMethod.of("history.startRound", StartRound.class, Empty.class, Permission.NODE);

  public static final RpcMethod<BeginFile, FileTerms> BEGIN_FILE =
      RpcMethod.of("history.beginFile", BeginFile.class, FileTerms.class, Permission.NODE);

  /** Fails with {@code FAILED_PRECONDITION} if the terms have changed. */
  public static final RpcMethod<OfferFile, Empty> OFFER_FILE =
      RpcMethod.of("history.offerFile", OfferFile.class, Empty.class, Permission.NODE);

  /** Fails with {@code UNAVAILABLE} until the bucket's accepted ranges have a commit marker. */
  public static final RpcMethod<FenceBucket, HistoryFence.HistoryEnd> FENCE_BUCKET =
      RpcMethod.of(
          "history.fenceBucket", FenceBucket.class, HistoryFence.HistoryEnd.class, Permission.NODE);

  /** Has the controller read the history at once, if it has not yet. */
  public static final RpcMethod<GetTieredOffsets, TieredOffsets> GET_TIERED_OFFSETS =
      RpcMethod.of(
          "history.getTieredOffsets", GetTieredOffsets.class, TieredOffsets.class, Permission.NODE);

  public static final RpcMethod<PollTieredOffsets, PolledOffsets> POLL_TIERED_OFFSETS =
      RpcMethod.of(
          "history.pollTieredOffsets",
          PollTieredOffsets.class,
          PolledOffsets.class,
          Permission.NODE);

  private TieringRpcs() {}
}
