package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.RequestTags;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.RequestMetrics;
import io.lodestar.server.bucket.request.Responder;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Traces one kind of a shard's requests: a sample for the metrics, and those whose clients ask for
 * it. The others read no clock. See journal/request-trace.md.
 */
public final class RequestTracer {
  private static final Logger LOG = LoggerFactory.getLogger(RequestTracer.class);
  public static final int SAMPLING_INTERVAL = 64;

  /** In an overload every request is slow, and the log must not add to it. */
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final RequestKind kind;
  private final RequestMetrics metrics;
  private final long slowNanos;
  private long requestCount;
  private long nextLogNanos;
  private long unloggedCount;

  RequestTracer(EventLoop loop, RequestKind kind, RequestMetrics metrics, Duration slowLatency) {
    this.loop = loop;
    this.kind = kind;
    this.metrics = metrics;
    slowNanos = TimeUnit.NANOSECONDS.convert(slowLatency);
    nextLogNanos = loop.getNanoTime();
  }

  /** Returns the responder for a request that goes to {@code bucket} now. */
  Responder chooseResponder(ClientEndpoint client, Bucket bucket, long tag, long arrivalNanos) {
    boolean isSampled = requestCount++ % SAMPLING_INTERVAL == 0;
    return isSampled || RequestTags.isTraced(tag)
        ? new TracedResponder(client, bucket, tag, arrivalNanos, isSampled)
        : client;
  }

  /** Takes the complete trace of a request that was sampled, or whose client asked for it. */
  void recordTrace(
      Caller caller, String tableName, long groupId, RequestTrace trace, boolean isSampled) {
    // Requested traces would bias the metrics toward the clients that ask for them.
    if (isSampled) {
      metrics.recordTrace(GroupIds.getTableId(groupId), trace);
    }
    if (trace.getTotalNanos() >= slowNanos) {
      logSlowRequest(caller, tableName, groupId, trace);
    }
  }

  private void logSlowRequest(Caller caller, String tableName, long groupId, RequestTrace trace) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - nextLogNanos < 0) {
      unloggedCount++;
      return;
    }
    LOG.warn(
        "A {} of caller '{}' in bucket {} of table {} took {} ms: {}{}",
        kind.name().toLowerCase(Locale.ROOT),
        caller.name(),
        GroupIds.getBucket(groupId),
        tableName,
        TimeUnit.NANOSECONDS.toMillis(trace.getTotalNanos()),
        trace,
        unloggedCount == 0 ? "" : " (" + unloggedCount + " slow ones since the previous line)");
    nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
    unloggedCount = 0;
  }

  private final class TracedResponder implements Responder, ResponseBuffer.SendListener {
    private final ClientEndpoint client;
    private final Bucket bucket;
    private final long tag;
    private final RequestTrace trace;

    private final boolean isSampled;
    private long firstSequence;
    private int operationCount = 1;

    TracedResponder(
        ClientEndpoint client, Bucket bucket, long tag, long arrivalNanos, boolean isSampled) {
      this.client = client;
      this.bucket = bucket;
      this.tag = tag;

      this.isSampled = isSampled;
      trace = new RequestTrace(arrivalNanos);
      endStage(RequestStage.QUEUE);
    }

    @Override
    public boolean isLowPriority() {
      return client.isLowPriority();
    }

    @Override
    public RequestTrace getTrace() {
      return trace;
    }

    @Override
    public void endStage(RequestStage stage) {
      trace.endStage(stage, loop.getNanoTime());
    }

    @Override
    public void finishBatch(WriteRequestBatch batch) {
      firstSequence = batch.firstSequence();
      operationCount = batch.count();
      client.finishBatch(batch);
      // A request batch that only confirms results has no response.
      if (operationCount > 0) {
        client.addSendListener(this);
      }
    }

    @Override
    public void finishLookup(long groupId, int cost) {
      client.finishLookup(groupId, cost);
      client.addSendListener(this);
    }

    @Override
    public void beforeSend(ByteWriter precedingFrame, long nowNanos) {
      trace.endStage(RequestStage.REPLY, nowNanos);
      if (RequestTags.isTraced(tag)) {
        Responses.writeTrace(precedingFrame, kind, tag, firstSequence, operationCount, trace);
      }
      recordTrace(
          client.getCaller(), bucket.getTable().name(), bucket.getGroupId(), trace, isSampled);
    }

    @Override
    public ByteWriter getFrame() {
      return client.getFrame();
    }

    @Override
    public ByteWriter getResultFrame() {
      return client.getResultFrame();
    }

    @Override
    public boolean isCongested() {
      return client.isCongested();
    }

    @Override
    public void runWhenDrained(Runnable task, Runnable onTimeout) {
      client.runWhenDrained(task, onTimeout);
    }
  }
}
