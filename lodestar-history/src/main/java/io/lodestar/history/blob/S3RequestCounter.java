package io.lodestar.history.blob;

import io.lodestar.history.blob.RequestCount.Outcome;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.interceptor.SdkExecutionAttribute;

/** Counts the requests of an SDK client that makes no retries of its own. Thread-safe. */
final class S3RequestCounter implements ExecutionInterceptor {
  private record Series(String operation, Outcome outcome) {}

  private final Map<Series, LongAdder> counts = new ConcurrentHashMap<>();

  List<RequestCount> listCounts() {
    return counts.entrySet().stream()
        .map(
            entry ->
                new RequestCount(
                    entry.getKey().operation(), entry.getKey().outcome(), entry.getValue().sum()))
        .toList();
  }

  @Override
  public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
    addRequest(attributes, Outcome.OK);
  }

  @Override
  public void onExecutionFailure(Context.FailedExecution context, ExecutionAttributes attributes) {
    int status = context.exception() instanceof SdkServiceException e ? e.statusCode() : 0;
    addRequest(
        attributes,
        switch (status) {
          case 404 -> Outcome.OK;
          case 401, 403 -> Outcome.DENIED;
          default ->
              S3Requests.isThrottling(context.exception()) ? Outcome.THROTTLED : Outcome.ERROR;
        });
  }

  private void addRequest(ExecutionAttributes attributes, Outcome outcome) {
    var series = new Series(attributes.getAttribute(SdkExecutionAttribute.OPERATION_NAME), outcome);
    counts.computeIfAbsent(series, _ -> new LongAdder()).increment();
  }
}
