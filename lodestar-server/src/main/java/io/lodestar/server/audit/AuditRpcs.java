package io.lodestar.server.audit;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.server.concurrent.Futures;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls of an audit. All go to the shard of a replica. */
public final class AuditRpcs {
  /** Audits one bucket. Needs the admin permission on its table, and can take minutes. */
  public static final RpcMethod<AuditRequest, BucketReport> AUDIT_BUCKET =
      RpcMethod.of(
          "audit.bucket", AuditRequest.class, BucketReport.class, Permission.AUTHENTICATED);

  /** Digests the index of the called replica alone. Needs the admin permission on its table. */
  public static final RpcMethod<SummaryRequest, IndexSummary> SUMMARIZE_INDEX =
      RpcMethod.of(
          "audit.summarizeIndex",
          SummaryRequest.class,
          IndexSummary.class,
          Permission.AUTHENTICATED);

  static final RpcMethod<DigestRequest, IndexDigest> DIGEST_INDEX =
      RpcMethod.of("audit.digestIndex", DigestRequest.class, IndexDigest.class, Permission.NODE);

  static final RpcMethod<AgreementRequest, AgreementResponse> GET_AGREEMENT =
      RpcMethod.of(
          "audit.getAgreement", AgreementRequest.class, AgreementResponse.class, Permission.NODE);

  /** Audits the called replica next, with its own read of history's base. */
  static final RpcMethod<RecheckRequest, RecheckResponse> RECHECK_INDEX =
      RpcMethod.of(
          "audit.recheckIndex", RecheckRequest.class, RecheckResponse.class, Permission.NODE);

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(12);
  private static final long PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** With {@code fromNewestBase}, the replay trusts the newest base instead of the oldest. */
  public record AuditRequest(long groupId, boolean fromNewestBase) {}

  /** The result for each index, and then for history. */
  public record BucketReport(List<ViewReport> views) {}

  /** The outcome of a comparison. */
  public enum Status {
    EQUAL,
    DIFFERENT,
    /** The view could not be read. */
    UNAVAILABLE
  }

  /**
   * One view, compared with the stream replayed to the exclusive {@code endOffset}.
   *
   * @param nodeId the replica whose index this is, or {@code NodeInfo.NO_NODE} for history
   * @param differences some of the keys that differ
   */
  public record ViewReport(
      int nodeId,
      Status status,
      long endOffset,
      long rowCount,
      List<KeyDifference> differences,
      @Nullable String error) {}

  /** How a key differs from the stream. */
  public enum Problem {
    MISSING_ROW,
    UNEXPECTED_ROW,
    DIFFERENT_ROW,
    /** A before-image in the stream itself differs from the key's previous after-image. */
    BROKEN_STREAM
  }

  /** An encoded key with its versions in the view and in the stream, where it has a row. */
  public record KeyDifference(
      byte[] key, Problem problem, @Nullable Long version, @Nullable Long streamVersion) {}

  /** Names the bucket whose index is summarized. */
  public record SummaryRequest(long groupId) {}

  /** An index at the exclusive {@code endOffset}. Equal rows give an equal {@code hashSum}. */
  public record IndexSummary(long endOffset, long rowCount, long hashSum) {}

  record DigestRequest(long groupId, KeySample sample, int minDropVersion) {}

  record IndexDigest(int epoch, long endOffset, Digest digest, int dropVersion) {}

  record RecheckRequest(long groupId, int epoch, long minEndOffset) {}

  record RecheckResponse(boolean agreesWithHistory) {}

  record AgreementRequest(int formatVersion, UUID tableUuid, long groupId) {}

  record AgreementResponse(ReplicaAudit.@Nullable Agreement agreement) {}

  private AuditRpcs() {}

  /** Makes a call that may take hours, but fails as soon as its endpoint stops answering pings. */
  public static <Q, R> CompletableFuture<R> callWhileAlive(
      RpcClient client,
      EventLoop loop,
      Address address,
      int endpoint,
      RpcMethod<Q, R> method,
      Q request) {
    CompletableFuture<R> result =
        client.call(address, endpoint, method, request, CALL_TIMEOUT_NANOS).copy();
    Futures.repeatWhile(
            loop,
            () -> !result.isDone(),
            () ->
                client
                    .call(address, endpoint, RpcServer.PING, Empty.INSTANCE, PING_TIMEOUT_NANOS)
                    .thenComposeAsync(_ -> Futures.sleep(loop, PING_INTERVAL_NANOS), loop))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }
}
