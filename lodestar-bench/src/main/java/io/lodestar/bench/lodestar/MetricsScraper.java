package io.lodestar.bench.lodestar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.lodestar.bench.report.ServerCounter;
import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads the counters that only a node itself knows from its {@code /metrics}. */
final class MetricsScraper {
  private static final int TIMEOUT_MILLIS = 2000;
  private static final Map<String, ServerCounter> COUNTERS_BY_METRIC =
      Map.of(
          "jvm_allocated_bytes_total", ServerCounter.ALLOCATED_BYTES,
          "lodestar_history_compacted_files_total", ServerCounter.COMPACTED_FILES,
          "lodestar_history_bases_total", ServerCounter.BASES,
          "lodestar_index_merged_bytes_total", ServerCounter.INDEX_MERGED_BYTES);

  private MetricsScraper() {}

  /** Returns an empty map if the node is down, paused or still starting. */
  static Map<ServerCounter, Long> fetchCounters(Address httpAddress) {
    String text = fetchText(httpAddress, "/metrics").orElse("");
    Map<ServerCounter, Long> totals = new EnumMap<>(ServerCounter.class);
    for (String line : text.lines().toList()) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      ServerCounter counter = COUNTERS_BY_METRIC.get(fields.getFirst());
      if (counter != null) {
        totals.put(counter, (long) Double.parseDouble(fields.getLast()));
      }
    }
    return totals;
  }

  /** Returns the size of the node's indexes, or nothing unless it is ready. */
  static OptionalLong fetchReadyIndexBytes(Address httpAddress) {
    return fetchText(httpAddress, "/ready")
        .flatMap(_ -> fetchText(httpAddress, "/metrics"))
        .stream()
        .flatMap(String::lines)
        .filter(line -> line.startsWith("lodestar_index_disk_bytes"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .reduce(Long::sum);
  }

  private static Optional<String> fetchText(Address httpAddress, String path) {
    try {
      URLConnection connection =
          URI.create("http://" + httpAddress + path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        return Optional.of(new String(input.readAllBytes(), UTF_8));
      }
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
