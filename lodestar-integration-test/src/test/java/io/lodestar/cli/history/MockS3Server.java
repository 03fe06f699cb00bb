package io.lodestar.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lodestar.history.blob.S3Options;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An S3 service in memory, on the loopback interface, with latency, faults, versions and request
 * counts. Unlike {@link TestS3Server}, it verifies no signature.
 */
final class MockS3Server implements AutoCloseable {
  /**
   * One request.
   *
   * @param operation the HTTP method, or {@code LIST}, {@code LIST_VERSIONS} or {@code DELETE}
   * @param key the object's, or the prefix of a listing
   * @param isPresigned true for a client, false for a node
   */
  record Request(String operation, String key, boolean isPresigned) {}

  /** What the requests are counted by. */
  record Outcome(String operation, boolean isPresigned, int status) {}

  private record Response(int status, byte[] body) {
    Response(String xml) {
      this(200, xml.getBytes(UTF_8));
    }
  }

  static final String LOCATION = "s3://history/test";
  static final int NO_FAULT = 0;
  static final int SLOW_DOWN = 503;

  private static final int PAGE_SIZE = 1000;
  private static final Pattern DELETED_OBJECT =
      Pattern.compile("<Key>(.*?)</Key>(?:<VersionId>(.*?)</VersionId>)?");

  private final HttpServer server;
  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  /**
   * By {@code KEY VERSION}: {@code Version} or {@code DeleteMarker}. Only deleted objects have any.
   */
  private final NavigableMap<String, String> versions = new ConcurrentSkipListMap<>();

  /** By {@code UPLOAD/PART}. */
  private final NavigableMap<String, byte[]> parts = new ConcurrentSkipListMap<>();

  private final AtomicLong idCount = new AtomicLong(1_000_000_000);
  private final Multiset<Outcome> outcomes = ConcurrentHashMultiset.create();
  private volatile Duration latency = Duration.ZERO;
  private volatile ToIntFunction<Request> faultInjector = _ -> NO_FAULT;
  private volatile BiConsumer<String, byte[]> uploadListener = (_, _) -> {};
  private volatile boolean isVersioned;

  MockS3Server() {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "20000");
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/history", this::handleExchange);
    server.start();
  }

  /**
   * Returns an injector that throttles what {@code isLimited} beyond a rate, after a burst of 1 s.
   */
  static ToIntFunction<Request> limitRate(int requestsPerSecond, Predicate<Request> isLimited) {
    long burstNanos = Duration.ofSeconds(1).toNanos();
    long[] nextNanos = {System.nanoTime()};
    return request -> {
      synchronized (nextNanos) {
        long nowNanos = System.nanoTime();
        if (!isLimited.test(request)) {
          return NO_FAULT;
        }
        if (nextNanos[0] - nowNanos > burstNanos) {
          return SLOW_DOWN;
        }
        nextNanos[0] = Math.max(nextNanos[0], nowNanos) + burstNanos / requestsPerSecond;
        return NO_FAULT;
      }
    };
  }

  S3Options getOptions() {
    return new S3Options(
        "http://127.0.0.1:" + server.getAddress().getPort(), "us-east-1", "access", "secret");
  }

  Map<String, String> getSettings() {
    return TestS3Server.createSettings(LOCATION, getOptions());
  }

  void setLatency(Duration newLatency) {
    latency = newLatency;
  }

  /** {@code injector} returns the status with which a request fails, or {@link #NO_FAULT}. */
  void setFaultInjector(ToIntFunction<Request> injector) {
    faultInjector = injector;
  }

  void setUploadListener(BiConsumer<String, byte[]> listener) {
    uploadListener = listener;
  }

  void enableVersioning() {
    isVersioned = true;
  }

  /** Returns the keys of the noncurrent versions and the delete markers. */
  List<String> listVersionKeys() {
    return versions.keySet().stream().map(id -> id.substring(0, id.indexOf(' '))).toList();
  }

  /** Returns a live view, which the caller may clear. */
  Multiset<Outcome> getOutcomes() {
    return outcomes;
  }

  long countRequests(Predicate<Outcome> filter) {
    return outcomes.entrySet().stream()
        .filter(entry -> filter.test(entry.getElement()))
        .mapToLong(Multiset.Entry::getCount)
        .sum();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Map<String, String> query = parseQuery(exchange.getRequestURI().getRawQuery());
      byte[] body = exchange.getRequestBody().readAllBytes();
      String operation =
          query.containsKey("list-type")
              ? "LIST"
              : query.containsKey("versions")
                  ? "LIST_VERSIONS"
                  : query.containsKey("delete") ? "DELETE" : exchange.getRequestMethod();
      String key = exchange.getRequestURI().getPath().replaceFirst("/history/?", "");
      var request =
          new Request(
              operation, query.getOrDefault("prefix", key), query.containsKey("X-Amz-Signature"));
      int fault = faultInjector.applyAsInt(request);
      Uninterruptibles.sleepUninterruptibly(latency);
      Response response =
          fault == NO_FAULT
              ? executeRequest(request, query, body, exchange.getRequestHeaders().getFirst("Range"))
              : createError(fault);
      outcomes.add(new Outcome(operation, request.isPresigned(), response.status()));
      exchange.getResponseHeaders().set("ETag", "\"0-1\"");
      if (operation.equals("HEAD") && isVersioned) {
        exchange.getResponseHeaders().set("x-amz-version-id", "1");
      }
      if (operation.equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", String.valueOf(response.body().length));
      }
      boolean hasBody = !operation.equals("HEAD") && response.body().length > 0;
      exchange.sendResponseHeaders(response.status(), hasBody ? response.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private Response executeRequest(
      Request request, Map<String, String> query, byte[] body, String range) {
    String key = request.key();
    String uploadId = query.get("uploadId");
    return switch (request.operation()) {
      case "LIST" -> listObjects(key, query.getOrDefault("continuation-token", ""));
      case "LIST_VERSIONS" ->
          listVersions(key, query.get("key-marker"), query.get("version-id-marker"));
      case "DELETE" -> deleteObjects(new String(body, UTF_8));
      case "PUT" -> {
        if (uploadId == null) {
          objects.put(key, body);
          uploadListener.accept(key, body);
        } else {
          parts.put("%s/%5s".formatted(uploadId, query.get("partNumber")), body);
        }
        yield new Response("");
      }
      case "POST" -> uploadId == null ? startUpload() : completeUpload(key, uploadId);
      default -> key.isEmpty() ? new Response("") : readObject(key, range);
    };
  }

  private Response startUpload() {
    return new Response(
        "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>"
            .formatted(idCount.incrementAndGet()));
  }

  private Response completeUpload(String key, String uploadId) {
    Map<String, byte[]> ownParts = selectPrefix(parts, uploadId + "/");
    objects.put(key, Bytes.concat(ownParts.values().toArray(byte[][]::new)));
    ownParts.clear();
    return new Response(
        "<CompleteMultipartUploadResult><ETag>\"0-1\"</ETag></CompleteMultipartUploadResult>");
  }

  private Response readObject(String key, String range) {
    byte[] content = objects.get(key);
    if (content == null || range == null) {
      return content == null ? createError(404) : new Response(200, content);
    }
    List<Integer> bounds =
        Splitter.on('-')
            .splitToStream(range.substring("bytes=".length()))
            .map(Integer::valueOf)
            .toList();
    return bounds.getFirst() >= content.length
        ? createError(416)
        : new Response(
            206,
            Arrays.copyOfRange(
                content, bounds.getFirst(), Math.min(content.length, bounds.getLast() + 1)));
  }

  private Response listObjects(String prefix, String token) {
    List<Map.Entry<String, byte[]>> page = selectPage(objects, prefix, token);
    String continuation =
        page.size() < PAGE_SIZE
            ? ""
            : "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
                .formatted(page.getLast().getKey());
    return new Response(
        page.stream()
            .map(
                object ->
                    "<Contents><Key>%s</Key><Size>%d</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                        .formatted(object.getKey(), object.getValue().length))
            .collect(
                Collectors.joining(
                    "", "<ListBucketResult>" + continuation, "</ListBucketResult>")));
  }

  private Response listVersions(String prefix, String keyMarker, String versionMarker) {
    List<Map.Entry<String, String>> page =
        selectPage(versions, prefix, keyMarker == null ? "" : keyMarker + " " + versionMarker);
    var xml = new StringBuilder("<ListVersionsResult>");
    for (int index = 0; index < page.size(); index++) {
      List<String> id = Splitter.on(' ').splitToList(page.get(index).getKey());
      xml.append(
          "<%1$s><Key>%2$s</Key><VersionId>%3$s</VersionId></%1$s>"
              .formatted(page.get(index).getValue(), id.getFirst(), id.getLast()));
      if (index == PAGE_SIZE - 1) {
        xml.append(
            "<IsTruncated>true</IsTruncated><NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker>"
                .formatted(id.getFirst(), id.getLast()));
      }
    }
    return new Response(xml + "</ListVersionsResult>");
  }

  private Response deleteObjects(String xml) {
    var result = new StringBuilder("<DeleteResult>");
    for (var object : DELETED_OBJECT.matcher(xml).results().toList()) {
      String key = object.group(1);
      if (object.group(2) != null) {
        if (faultInjector.applyAsInt(new Request("DELETE_VERSION", key, false)) == NO_FAULT) {
          versions.remove(key + " " + object.group(2));
        } else {
          result.append("<Error><Key>%s</Key><Code>AccessDenied</Code></Error>".formatted(key));
        }
      } else if (objects.remove(key) != null && isVersioned) {
        versions.put(key + " " + idCount.incrementAndGet(), "Version");
        versions.put(key + " " + idCount.incrementAndGet(), "DeleteMarker");
        result.append(
            "<Deleted><Key>%s</Key><DeleteMarker>true</DeleteMarker></Deleted>".formatted(key));
      }
    }
    return new Response(result + "</DeleteResult>");
  }

  private static <T> List<Map.Entry<String, T>> selectPage(
      NavigableMap<String, T> entries, String prefix, String lastKey) {
    NavigableMap<String, T> matches = selectPrefix(entries, prefix);
    return (lastKey.isEmpty() ? matches : matches.tailMap(lastKey, false))
        .entrySet().stream().limit(PAGE_SIZE).toList();
  }

  private static <T> NavigableMap<String, T> selectPrefix(
      NavigableMap<String, T> entries, String prefix) {
    return entries.subMap(prefix, true, prefix + Character.MAX_VALUE, false);
  }

  private static Response createError(int status) {
    String code =
        switch (status) {
          case 403 -> "AccessDenied";
          case 404 -> "NoSuchKey";
          case 416 -> "InvalidRange";
          case SLOW_DOWN -> "SlowDown";
          default -> "InternalError";
        };
    return new Response(
        status,
        "<Error><Code>%1$s</Code><Message>%1$s</Message></Error>".formatted(code).getBytes(UTF_8));
  }

  private static Map<String, String> parseQuery(String rawQuery) {
    Map<String, String> query = new HashMap<>();
    for (String parameter : Splitter.on('&').split(Objects.requireNonNullElse(rawQuery, ""))) {
      List<String> fields = Splitter.on('=').limit(2).splitToList(parameter);
      query.put(fields.getFirst(), URLDecoder.decode(fields.getLast(), UTF_8));
    }
    return query;
  }
}
