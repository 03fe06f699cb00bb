package io.lodestar.check.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import io.lodestar.testkit.event.VersionedItem;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The HTTP API. Each request goes to a random node. */
public final class HttpApiEndpoint implements Endpoint {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  /** Above the 10 s within which a stream repeats its position. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  private final HttpClient client =
      ClientCredentials.createHttpClientBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final List<String> addresses;
  private final String tableName;
  private final TextFormats formats;

  public HttpApiEndpoint(List<String> addresses, String tableName, Schema schema) {
    this.addresses = addresses;
    this.tableName = tableName;
    formats = new TextFormats(schema);
  }

  /** Call it before the first stream from offsets. */
  public void bindToTable(UUID tableUuid) {
    formats.bindToTable(tableUuid);
  }

  /** Returns whether a stream starts at the saved {@code position}. */
  public boolean acceptsPosition(String position) {
    HttpResponse<InputStream> response = sendGet("changes", Map.of("from", position));
    try (InputStream body = response.body()) {
      return switch (response.statusCode()) {
        case 200 -> true;
        case 404, 409 -> false;
        default ->
            throw createFailure(response.statusCode(), new String(body.readAllBytes(), UTF_8));
      };
    } catch (IOException e) {
      throw new UnavailableException(e.toString());
    }
  }

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public CompletableFuture<Outcome> submitWrite(
      long writeId, List<Operation> operations, @Nullable String idempotencyKey) {
    HttpRequest.Builder request = newRequest("write");
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    return postJson(request, formats.formatWrite(writeId, operations))
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return failure.getCause() instanceof ConnectException
                    ? Outcome.REJECTED
                    : Outcome.UNKNOWN;
              }
              return switch (response.statusCode()) {
                case 200 -> TextFormats.parseOutcome(TextFormats.parseJson(response.body()));
                case 503 -> Outcome.REJECTED;
                case 504 -> Outcome.UNKNOWN;
                default -> throw createFailure(response.statusCode(), response.body());
              };
            });
  }

  @Override
  public CompletableFuture<Optional<VersionedItem>> submitLookup(Key key) {
    return postJson(newRequest("lookup"), formats.formatKey(key).toString())
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw new UnavailableException(String.valueOf(failure.getCause()));
              }
              if (response.statusCode() != 200) {
                throw createFailure(response.statusCode(), response.body());
              }
              return formats.parseLookup(TextFormats.parseJson(response.body()));
            });
  }

  @Override
  public ScanResult scanRows(ScanParameters query) {
    return new ScanResult(
        requestLines("scan", formats.formatScanQuery(query)).readAll().stream()
            .map(formats::parseRow)
            .toList(),
        null);
  }

  @Override
  public ChangeSource openStream(StreamQuery query) {
    Map<String, String> parameters = formats.formatStreamQuery(query);
    parameters.put("follow", String.valueOf(query.follows()));
    return requestLines("changes", parameters).toChangeSource(formats::parseChange);
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest.Builder newRequest(String path) {
    String address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
    return HttpRequest.newBuilder(
        URI.create(
            ClientCredentials.getHttpScheme()
                + "://"
                + address
                + "/v1/tables/"
                + tableName
                + "/"
                + path));
  }

  private CompletableFuture<HttpResponse<String>> postJson(
      HttpRequest.Builder request, String body) {
    request.timeout(REQUEST_TIMEOUT).POST(HttpRequest.BodyPublishers.ofString(body));
    return client
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .orTimeout(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private JsonLines requestLines(String path, Map<String, String> parameters) {
    HttpResponse<InputStream> response = sendGet(path, parameters);
    if (response.statusCode() == 200) {
      return new JsonLines(response.body(), IDLE_TIMEOUT, () -> {}, () -> {});
    }
    try (InputStream body = response.body()) {
      throw createFailure(response.statusCode(), new String(body.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UnavailableException(e.toString());
    }
  }

  private HttpResponse<InputStream> sendGet(String path, Map<String, String> parameters) {
    String query =
        parameters.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
            .collect(Collectors.joining("&"));
    try {
      return client.send(
          newRequest(path + "?" + query).timeout(IDLE_TIMEOUT).build(),
          HttpResponse.BodyHandlers.ofInputStream());
    } catch (IOException e) {
      throw new UnavailableException(e.toString());
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static RuntimeException createFailure(int statusCode, String body) {
    String message = "status " + statusCode + ": " + body.strip();
    return statusCode == 503 || statusCode == 504
        ? new UnavailableException(message)
        : new IllegalStateException(message);
  }
}
