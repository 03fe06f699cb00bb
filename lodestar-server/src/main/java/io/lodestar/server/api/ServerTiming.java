package io.lodestar.server.api;

import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.TraceListener;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.server.http.HttpCall;
import org.jspecify.annotations.Nullable;

/** Traces one write or lookup of an HTTP request, for the header {@code Server-Timing}. */
final class ServerTiming {
  private volatile @Nullable RequestTrace trace;

  WriteCallback traceWrite(WriteCallback callback) {
    return new TracedWrite(this, callback);
  }

  LookupCallback traceLookup(LookupCallback callback) {
    return new TracedLookup(this, callback);
  }

  /** Call it after the outcome of the traced request. */
  void setHeader(HttpCall call) {
    RequestTrace received = trace;
    if (received != null) {
      call.setHeader("Server-Timing", received.toString());
    }
  }

  private record TracedWrite(ServerTiming timing, WriteCallback delegate)
      implements WriteCallback, TraceListener {
    @Override
    public void onTrace(RequestTrace trace) {
      timing.trace = trace;
    }

    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      delegate.onResult(status, bucket, offset);
    }

    @Override
    public void onUnmetCondition(WriteStatus status, int bucket, int operationIndex) {
      delegate.onUnmetCondition(status, bucket, operationIndex);
    }

    @Override
    public void onFailure(LodestarException failure) {
      delegate.onFailure(failure);
    }
  }

  private record TracedLookup(ServerTiming timing, LookupCallback delegate)
      implements LookupCallback, TraceListener {
    @Override
    public void onTrace(RequestTrace trace) {
      timing.trace = trace;
    }

    @Override
    public void onRow(RowReader row, int bucket, long version) {
      delegate.onRow(row, bucket, version);
    }

    @Override
    public void onNoRow(int bucket) {
      delegate.onNoRow(bucket);
    }

    @Override
    public void onFailure(LodestarException failure) {
      delegate.onFailure(failure);
    }
  }
}
