package io.lodestar.kafka.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.LongSupplier;

/** Counts per request or batch, never per change. Thread-safe. */
public final class GatewayMetrics {
  private static final String PREFIX = "lodestar_gateway_";

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Counter requests =
      createCounter("requests", "Requests of a supported version.", "api");
  private final Counter fetchErrors =
      createCounter("fetch_errors", "Partitions whose fetch got an error.", "error");
  private final Counter fetchedBytes =
      createCounter("fetched_bytes", "Record batches in fetch responses.", "topic");
  private final Counter encodedChanges =
      createCounter(
          "encoded_changes",
          "Changes that were read from the cluster and encoded.",
          "topic",
          "reader");
  private final Counter closedConnections =
      createCounter(
          "closed_connections",
          "Connections that the gateway refused or closed after an error.",
          "reason");
  private final Histogram liveDelay =
      Histogram.builder()
          .name(PREFIX + "live_delay_seconds")
          .help("The age of a live batch's first change when consumers can fetch it.")
          .classicOnly()
          .classicUpperBounds(0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30)
          .withoutExemplars()
          .register(registry);

  public GatewayMetrics() {
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  public void addGauge(String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(callback -> callback.call((double) value.getAsLong()))
        .register(registry);
  }

  public void recordRequest(String api) {
    requests.labelValues(api).inc();
  }

  public void recordFetchError(String error) {
    fetchErrors.labelValues(error).inc();
  }

  /** {@code topic} must exist, so that no caller can create labels. */
  public void recordFetchedBytes(String topic, long byteCount) {
    fetchedBytes.labelValues(topic).inc(byteCount);
  }

  public void recordEncodedChanges(String topic, boolean isLive, long changeCount) {
    encodedChanges.labelValues(topic, isLive ? "live" : "cursor").inc(changeCount);
  }

  public void recordLiveDelay(long delayMillis) {
    liveDelay.observe(Math.max(0, delayMillis) / 1e3);
  }

  public void recordClosedConnection(String reason) {
    closedConnections.labelValues(reason).inc();
  }

  byte[] formatText() throws IOException {
    var output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, registry.scrape());
    return output.toByteArray();
  }

  private Counter createCounter(String name, String help, String... labelNames) {
    return Counter.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }
}
