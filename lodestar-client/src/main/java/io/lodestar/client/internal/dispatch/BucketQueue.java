package io.lodestar.client.internal.dispatch;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The writes, or the lookups, of one client for one bucket. This class chooses the shard to send
 * them to, and backs off after a failure. The two kinds have separate queues, so that lookups go on
 * while writes are refused.
 */
abstract class BucketQueue {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long FAILOVER_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long OUTAGE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After this many failures in a row, which take about 3 s, it is more than an election. */
  private static final int OUTAGE_FAILURE_COUNT = 100;

  private static final int FAILURES_PER_ROUTING_REFRESH = 8;

  private static final String NO_RESPONSE = "no response";
  private static final String OVERLOADED =
      "it is overloaded or stalled, or the caller exceeds its quota";

  private record Timeout(long millis, String reason, LodestarException exception) {}

  /** On this many nodes, a frame has so few rows that a long wait to fill its packet pays off. */
  private static final int MIN_SPARSE_NODE_COUNT = 5;

  final Dispatcher dispatcher;
  final TableContext table;
  final int bucket;
  final long groupId;

  /** Whether the dispatcher lists this queue among those that it ticks. */
  boolean active;

  /** The shard in use; null while backing off. */
  @Nullable ShardLink link;

  private boolean enqueuedOnLink;
  private boolean awaitingRoute;
  private EventLoop.@Nullable Timer retryTimer;
  private int failureCount;

  /**
   * One bit per node id, modulo 64, that has been named as the leader since the last success. Each
   * is tried without backoff once, so that replicas with outdated hints cause no busy loop.
   */
  private long followedHints;

  private String lastError = NO_RESPONSE;
  private @Nullable Timeout timeout;

  BucketQueue(Dispatcher dispatcher, TableContext table, int bucket) {
    this.dispatcher = dispatcher;
    this.table = table;
    this.bucket = bucket;
    groupId = table.getInfo().getGroupId(bucket);
  }

  abstract boolean isEmpty();

  abstract boolean hasInFlightRequests();

  /** Returns whether a request is unsent and the window has space for it. */
  abstract boolean canSend();

  abstract RequestKind getKind();

  /**
   * Returns the cost of the unsent requests, counting no further one once it is {@code maxBytes}.
   */
  abstract int countUnsentCost(int maxBytes);

  /** Encodes requests until the frame is full, the credit is exhausted or none can be sent. */
  abstract void encodeRequests(ShardLink target, LinkCredit credit, RequestFrames frames);

  /** Prepares to send again after a failure, starting with a small window. */
  abstract void rewind();

  /** Called every {@link Dispatcher#TICK_NANOS} while the queue is not empty. */
  abstract void tick(long nowNanos);

  abstract void failAll(LodestarException failure);

  /** Asks the leader's link to take this queue's requests with its next flush. */
  final void requestSend() {
    if (enqueuedOnLink || retryTimer != null || !canSend()) {
      return;
    }
    LodestarException failure = table.getFailure();
    if (failure != null) {
      failAll(failure);
      return;
    }
    if (link == null && !table.hasRoute(bucket)) {
      awaitRoute();
      return;
    }
    if (link == null
        || !link.isAvailable()
        || (link.getNodeId() != table.getLeaderId(bucket) && !hasInFlightRequests())) {
      link = selectLink();
    }
    if (link != null) {
      enqueuedOnLink = true;
      link.enqueue(this);
    }
  }

  /** Like {@link #countUnsentCost(int)}, but 0 if nothing would be sent to {@code target}. */
  final int countUnsentCost(ShardLink target, int maxBytes) {
    return enqueuedOnLink && target.equals(link) && canSend() ? countUnsentCost(maxBytes) : 0;
  }

  /** Called by a link that this queue asked; the queue may have moved to another since. */
  final void sendRequests(ShardLink target, LinkCredit credit, RequestFrames frames) {
    if (enqueuedOnLink && target.equals(link)) {
      enqueuedOnLink = false;
      encodeRequests(target, credit, frames);
      requestSend();
    }
  }

  /** An inactive queue is not told of link failures, so it must not count on a link's flush. */
  final void deactivate() {
    active = false;
    timeout = null;
    dispatcher.stopAwaitingLink(this);
    enqueuedOnLink = false;
  }

  final void recordSuccess() {
    failureCount = 0;
    followedHints = 0;
    lastError = NO_RESPONSE;
  }

  final void handleLinkFailure(ShardLink failed, String reason) {
    table.reportNotLeader(bucket, failed.getNodeId(), NodeInfo.NO_NODE);
    backOff(failed + ": " + reason, FAILOVER_BACKOFF_NANOS);
  }

  /** Handles a refusal after which a retry can succeed. */
  final void handleRefusal(ShardLink source, Refusal refusal, long detail, String message) {
    if (refusal == Refusal.NOT_LEADER || refusal == Refusal.LEADERSHIP_LOST) {
      // A replica that names itself has won the election, and serves after its first entry.
      if (detail != source.getNodeId()) {
        table.reportNotLeader(bucket, source.getNodeId(), (int) detail);
        if (detail != NodeInfo.NO_NODE && (followedHints & 1L << detail) == 0) {
          followedHints |= 1L << detail;
          backOff(source + ": " + (message.isEmpty() ? refusal : message), MIN_BACKOFF_NANOS);
          return;
        }
      }
    } else if (refusal == Refusal.UNKNOWN_BUCKET) {
      table.reportNotLeader(bucket, source.getNodeId(), NodeInfo.NO_NODE);
      table.requestRoutingRefresh();
    } else if (refusal == Refusal.SCHEMA_OUTDATED
        && table.getDefinition().applyChanges(detail, message)) {
      backOff(source + ": the schema has changed", MIN_BACKOFF_NANOS);
      return;
    } else if (refusal == Refusal.SCHEMA_MISMATCH) {
      table.getDefinition().markSchemaLost();
    }
    backOff(
        source + ": " + (message.isEmpty() ? refusal : message),
        refusal == Refusal.OVERLOADED ? OUTAGE_BACKOFF_NANOS : FAILOVER_BACKOFF_NANOS);
  }

  /** Sends nothing for {@code delayNanos}, or until the next failure sets another delay. */
  final void pause(long delayNanos, Runnable onResume) {
    if (retryTimer != null) {
      retryTimer.cancel();
    }
    enqueuedOnLink = false;
    retryTimer =
        dispatcher
            .getLoop()
            .schedule(
                delayNanos,
                () -> {
                  retryTimer = null;
                  onResume.run();
                  requestSend();
                });
  }

  /** Ends the backoff of a queue that has found no replica reachable. */
  final void handleLinkReady() {
    if (link == null && retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
      requestSend();
    }
  }

  final void backOff(String reason) {
    backOff(reason, FAILOVER_BACKOFF_NANOS);
  }

  /**
   * Returns whether a request that was never sent must fail. After a failure it may use its whole
   * timeout, since it then waits for a leader and not behind other requests.
   */
  final boolean isTooLateToSend(Request request, long nowNanos) {
    return (failureCount == 0 && !awaitingRoute)
        ? request.isInReserve(nowNanos)
        : request.isExpired(nowNanos);
  }

  /** Returns the failure of a request that has reached its deadline or its reserve. */
  final LodestarException getTimeoutException(Request request, long nowNanos) {
    return request.isExpired(nowNanos)
        ? getException(request, lastError)
        : getOverloadException(request);
  }

  final LodestarException getOverloadException(Request request) {
    return getException(request, failureCount == 0 ? OVERLOADED : lastError);
  }

  /** In an overload most requests fail, so they share an exception and its stack trace. */
  private LodestarException getException(Request request, String reason) {
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(request.getTimeoutNanos());
    if (timeout == null || timeout.millis() != timeoutMillis || !timeout.reason().equals(reason)) {
      String format =
          reason.equals(OVERLOADED)
              ? "bucket %d of table '%s' cannot serve the request within its timeout of %d ms (%s)"
              : "bucket %d of table '%s' timed out after %d ms (%s)";
      String message = String.format(format, bucket, table.getInfo().name(), timeoutMillis, reason);
      timeout =
          new Timeout(timeoutMillis, reason, new LodestarException(ErrorCode.UNAVAILABLE, message));
    }
    return timeout.exception();
  }

  /** Returns the exception for a refusal that a retry would get too, or null for any other. */
  final @Nullable LodestarException toPermanentFailure(
      Request request, Refusal refusal, String message) {
    return switch (refusal) {
      case EXPIRED -> getOverloadException(request);
      case INVALID -> new LodestarException(ErrorCode.INVALID_ARGUMENT, message);
      case PERMISSION_DENIED -> new LodestarException(ErrorCode.PERMISSION_DENIED, message);
      case OUTCOME_UNKNOWN -> new OutcomeUnknownException(message);
      default -> null;
    };
  }

  private void backOff(String reason, long maxDelayNanos) {
    lastError = reason;
    link = null;
    rewind();
    long delayNanos = 0;
    if (++failureCount > 1) {
      long limit =
          failureCount > OUTAGE_FAILURE_COUNT
              ? OUTAGE_BACKOFF_NANOS
              : Math.min(MIN_BACKOFF_NANOS << Math.min(failureCount - 2, 16), maxDelayNanos);
      delayNanos = dispatcher.getLoop().getRandom().nextLong(limit / 2, limit);
    }
    if (failureCount % FAILURES_PER_ROUTING_REFRESH == 0) {
      table.requestRoutingRefresh();
    }
    pause(delayNanos, () -> {});
  }

  private void awaitRoute() {
    if (!awaitingRoute) {
      awaitingRoute = true;
      lastError = "no reachable node knows its replicas";
      table
          .requestRoute(bucket)
          .thenRun(
              () -> {
                awaitingRoute = false;
                lastError = NO_RESPONSE;
                requestSend();
              });
    }
  }

  /** Returns the presumed leader's link, skipping the replicas that are down, or backs off. */
  private @Nullable ShardLink selectLink() {
    String reason = "";
    for (int remaining = table.getReplicas(bucket).size(); remaining > 0; remaining--) {
      ShardLink candidate = dispatcher.getLink(table.getLeader(bucket));
      candidate.connectIfDue(table.getNodeCount() >= MIN_SPARSE_NODE_COUNT);
      if (candidate.isAvailable()) {
        dispatcher.stopAwaitingLink(this);
        return candidate;
      }
      reason = candidate + ": " + candidate.getFailureReason();
      table.reportNotLeader(bucket, candidate.getNodeId(), NodeInfo.NO_NODE);
    }
    // Frequent polling by all buckets would take the loop's time from the connections that they
    // need.
    backOff(reason, OUTAGE_BACKOFF_NANOS);
    dispatcher.awaitLink(this);
    return null;
  }
}
