package io.lodestar.check.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.testkit.transaction.StockOperation;
import io.lodestar.testkit.transaction.TransactionOutcome;
import io.lodestar.testkit.transaction.TransactionOutcome.ChangePosition;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Commits transactions and finds cuts on the stock tables, through HTTP and the command line. */
public final class TransactionEndpoints implements AutoCloseable {
  /** A line has no error code. The last three arise while the command opens a further table. */
  private static final Pattern UNAVAILABILITY =
      Pattern.compile(
          "timeout|timed out|nor a bucket's leader confirmed|cannot reach the controller|cannot connect to any");

  private final HttpClient http =
      ClientCredentials.createHttpClientBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final List<String> httpAddresses;
  private final List<String> tableNames;
  private final CommandPipeline command;

  public TransactionEndpoints(String servers, List<String> httpAddresses, List<String> tableNames) {
    this.httpAddresses = httpAddresses;
    this.tableNames = tableNames;
    command =
        new CommandPipeline(
            List.of("write", tableNames.getFirst(), "--server", servers, "--timeout", "4s"));
  }

  public CompletableFuture<TransactionOutcome> commitOverHttp(
      long transactionId, List<StockOperation> operations, @Nullable String idempotencyKey) {
    String body = formatTransaction(transactionId, operations).toString();
    HttpRequest.Builder request =
        newRequest("/v1/transactions?timeout=2s").POST(HttpRequest.BodyPublishers.ofString(body));
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return failure.getCause() instanceof ConnectException
                    ? TransactionOutcome.UNAVAILABLE
                    : TransactionOutcome.UNKNOWN;
              }
              return switch (response.statusCode()) {
                case 200 -> parseOutcome(TextFormats.parseJson(response.body()));
                case 503 -> TransactionOutcome.UNAVAILABLE;
                case 504 -> TransactionOutcome.UNKNOWN;
                default -> parseOverflow(response.statusCode() + ": " + response.body());
              };
            });
  }

  public CompletableFuture<TransactionOutcome> commitWithCommand(
      long transactionId, List<StockOperation> operations, @Nullable String idempotencyKey) {
    ObjectNode line = formatTransaction(transactionId, operations);
    if (idempotencyKey != null) {
      line.put("idempotency_key", idempotencyKey);
    }
    return command.submitLine(line.toString()).thenApply(TransactionEndpoints::parseOutcome);
  }

  public List<TablePosition> findCutOverHttp() {
    HttpRequest request = newRequest("/v1/cut?tables=" + String.join(",", tableNames)).build();
    HttpResponse<String> response;
    try {
      response = http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    } catch (CompletionException e) {
      throw new UnavailableException(e.toString());
    }
    if (response.statusCode() != 200) {
      throw HttpApiEndpoint.createFailure(response.statusCode(), response.body());
    }
    return TextFormats.parseJson(response.body()).findValuesAsText("position").stream()
        .map(TablePosition::parse)
        .toList();
  }

  @Override
  public void close() {
    http.shutdownNow();
    command.close();
  }

  private HttpRequest.Builder newRequest(String path) {
    String address = httpAddresses.get(ThreadLocalRandom.current().nextInt(httpAddresses.size()));
    return HttpRequest.newBuilder(
            URI.create(ClientCredentials.getHttpScheme() + "://" + address + path))
        .timeout(Duration.ofSeconds(3));
  }

  private ObjectNode formatTransaction(long transactionId, List<StockOperation> operations) {
    ObjectNode transaction = JsonNodeFactory.instance.objectNode().put("op", "transaction");
    ArrayNode elements = transaction.putArray("ops");
    for (StockOperation operation : operations) {
      long tag = StockOperation.computeTag(transactionId, elements.size());
      ObjectNode element =
          elements.addObject().put("table", tableNames.get(operation.key().tableIndex()));
      formatEffect(operation, tag, element);
      switch (operation.condition()) {
        case NONE -> {}
        case AT_LEAST -> element.put("if", "stock >= " + operation.bound());
        case AT_MOST -> element.put("if", "stock <= " + operation.bound());
        case EXISTS -> element.put("if_exists", true);
        case ABSENT -> element.put("if_exists", false);
      }
    }
    return transaction;
  }

  private static void formatEffect(StockOperation operation, long tag, ObjectNode element) {
    long amount = operation.amount();
    ObjectNode key =
        element
            .putObject(operation.kind() == StockOperation.Kind.UPSERT ? "row" : "key")
            .put("id", operation.key().id());
    switch (operation.kind()) {
      case ADD ->
          element.put("op", "update").putObject("add").put("stock", amount).put("tag_sum", tag);
      case SET ->
          element.put("op", "update").putObject("set").put("stock", amount).put("writer_tag", tag);
      case UPSERT -> {
        element.put("op", "upsert");
        key.put("stock", amount).put("writer_tag", tag);
      }
      case DELETE -> element.put("op", "delete");
    }
  }

  private static TransactionOutcome parseOutcome(JsonNode result) {
    String error = result.path("error").asText();
    return switch (result.required("status").asText()) {
      case "applied" ->
          TransactionOutcome.ofApplied(
              result
                  .required("results")
                  .valueStream()
                  .map(
                      change ->
                          new ChangePosition(
                              change.required("bucket").asInt(),
                              change.required("offset").asLong()))
                  .toList());
      case "condition_failed" ->
          TransactionOutcome.ofFailedCondition(result.required("failed_op").asInt());
      case "unknown" -> TransactionOutcome.UNKNOWN;
      case "rejected" ->
          UNAVAILABILITY.matcher(error).find()
              ? TransactionOutcome.UNAVAILABLE
              : parseOverflow(error);
      default -> throw new IllegalStateException("unexpected result " + result);
    };
  }

  private static TransactionOutcome parseOverflow(String error) {
    if (!error.contains("overflow")) {
      throw new IllegalStateException(error);
    }
    return TransactionOutcome.OVERFLOW;
  }
}
