package io.lodestar.cli.overload;

import io.lodestar.client.Assignment;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** One interface and kind of request, for a table with the columns {@code id} and {@code stock}. */
interface RequestTarget {
  enum Outcome {
    SUCCEEDED,
    REFUSED,
    UNKNOWN
  }

  /** Sends one request per key, and later reports each outcome with its number of requests. */
  void sendRequests(long[] keys, ObjIntConsumer<Outcome> listener);

  static RequestTarget ofJava(Table table, boolean isWrite) {
    return (keys, listener) -> {
      for (long key : keys) {
        Row row = Row.of("id", key);
        CompletableFuture<?> result =
            isWrite
                ? table.writeAsync(Write.update(row, Assignment.addValue("stock", 1L)))
                : table.lookupRowAsync(row);
        var unused = result.whenComplete((_, failure) -> listener.accept(classify(failure), 1));
      }
    };
  }

  /** The node's timeout is a tenth shorter than the HTTP client's, as the manual advises. */
  static RequestTarget ofHttp(HttpClient http, String tableUrl, Duration timeout, boolean isWrite) {
    URI uri =
        URI.create(
            "%s/%s?timeout=%dms"
                .formatted(
                    tableUrl, isWrite ? "multi-write" : "multi-get", timeout.toMillis() * 9 / 10));
    String prefix =
        isWrite ? "{\"op\":\"update\",\"add\":{\"stock\":1},\"key\":{\"id\":" : "{\"id\":";
    String suffix = isWrite ? "}}" : "}";
    Pattern failedStatus = Pattern.compile("\"status\":\"(rejected|unknown)\"");
    return (keys, listener) -> {
      String body =
          LongStream.of(keys)
              .mapToObj(key -> prefix + key + suffix)
              .collect(Collectors.joining(",", "[", "]"));
      var request =
          HttpRequest.newBuilder(uri)
              .timeout(timeout)
              .POST(HttpRequest.BodyPublishers.ofString(body));
      var unused =
          http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
              .whenComplete(
                  (response, failure) -> {
                    if (failure != null || response.statusCode() != 200) {
                      boolean isRefused =
                          !isWrite || (failure == null && response.statusCode() == 503);
                      listener.accept(isRefused ? Outcome.REFUSED : Outcome.UNKNOWN, keys.length);
                      return;
                    }
                    int succeededCount = keys.length;
                    for (var match = failedStatus.matcher(response.body());
                        match.find();
                        succeededCount--) {
                      listener.accept(
                          match.group(1).equals("unknown") ? Outcome.UNKNOWN : Outcome.REFUSED, 1);
                    }
                    listener.accept(Outcome.SUCCEEDED, succeededCount);
                  });
    };
  }

  private static Outcome classify(Throwable failure) {
    return failure == null
        ? Outcome.SUCCEEDED
        : failure instanceof OutcomeUnknownException ? Outcome.UNKNOWN : Outcome.REFUSED;
  }
}
