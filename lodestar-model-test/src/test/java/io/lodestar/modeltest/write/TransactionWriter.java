package io.lodestar.modeltest.write;

import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.HttpCaller;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.Operation;
import io.lodestar.modeltest.model.Outcome;
import io.lodestar.modeltest.model.TransactionVerdict;
import io.lodestar.modeltest.model.WriteRules;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The interfaces that commit a transaction across a table's buckets. */
enum TransactionWriter {
  JAVA {
    @Override
    TransactionVerdict commitTransaction(
        RandomTable table, Random random, List<Operation> operations, String key) {
      var transaction =
          new Transaction()
              .addWrite(table.getHandle(ClientRole.WRITE), ClientObjects.toClientWrite(operations));
      try {
        return switch (table
            .cluster()
            .getClient(ClientRole.WRITE)
            .commitTransaction(transaction, key)) {
          case TransactionResult.Applied applied ->
              TransactionVerdict.ofApplied(
                  applied.results().stream()
                      .map(result -> Outcome.ofApplied(result.bucket(), result.offset()))
                      .toList());
          case TransactionResult.GuardFailed failed ->
              TransactionVerdict.ofFailure("condition_failed", failed.operationIndex());
          case TransactionResult.NotFound missing ->
              TransactionVerdict.ofFailure("not_found", missing.operationIndex());
        };
      } catch (LodestarException e) {
        assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        return parseRejection(e.getMessage());
      }
    }
  },

  COMMAND_LINE {
    @Override
    TransactionVerdict commitTransaction(
        RandomTable table, Random random, List<Operation> operations, String key) {
      List<?> elements = operations.stream().map(List::of).map(JsonFormat::toRequest).toList();
      var line = Map.of("op", "transaction", "ops", elements, "idempotency_key", key);
      return parseVerdict(
          table
              .cluster()
              .getCommandRunner()
              .runCommand(
                  random, JsonFormat.formatLines(List.of(line)), List.of("write", table.name()))
              .out());
    }
  },

  HTTP {
    @Override
    TransactionVerdict commitTransaction(
        RandomTable table, Random random, List<Operation> operations, String key) {
      List<Map<String, Object>> elements = new ArrayList<>();
      for (Operation operation : operations) {
        elements.add(new HashMap<>(JsonFormat.toRequest(List.of(operation))));
        elements.getLast().put("table", table.name());
      }
      HttpResponse<String> response =
          table
              .cluster()
              .getHttpCaller()
              .postJson(random, "/v1/transactions", Map.of("ops", elements), key);
      return parseVerdict(
          response.statusCode() == 400 ? response.body() : HttpCaller.requireSuccess(response));
    }
  };

  private static final Pattern OPERATION_INDEX = Pattern.compile("^ops\\[(\\d+)]: ");

  abstract TransactionVerdict commitTransaction(
      RandomTable table, Random random, List<Operation> operations, String key);

  /** Commits each transaction through one interface, and repeats it through any. */
  static void commitRandomTransactions(RandomTable table, Random random, int transactionCount) {
    for (int index = 0; index < transactionCount; index++) {
      List<Operation> operations = new ArrayList<>();
      for (int writeCount = random.nextInt(1, 5); writeCount > 0; writeCount--) {
        operations.addAll(table.operations().drawWrite(random, table.model()));
      }
      Set<TransactionVerdict> expected = WriteRules.applyTransaction(table.model(), operations);
      String key = IdempotencyKeys.generateKey();
      TransactionWriter first = pickOne(random, List.of(values()));
      TransactionVerdict actual = first.commitTransaction(table, random, operations, key);
      assertThat(actual).as("result through %s of %s", first, operations).isIn(expected);
      TransactionWriter second = pickOne(random, List.of(values()));
      assertThat(second.commitTransaction(table, random, operations, key))
          .as("result through %s of a repetition of %s", second, operations)
          .isEqualTo(actual);
    }
  }

  private static TransactionVerdict parseVerdict(String text) {
    JsonNode json = JsonFormat.parseJson(text);
    if (json.hasNonNull("error")) {
      return parseRejection(json.get("error").textValue());
    } else if (json.has("failed_op")) {
      return TransactionVerdict.ofFailure(
          json.required("status").textValue(), json.get("failed_op").intValue());
    }
    return TransactionVerdict.ofApplied(
        json.required("results")
            .valueStream()
            .map(
                result ->
                    Outcome.ofApplied(
                        result.required("bucket").intValue(),
                        result.required("offset").longValue()))
            .toList());
  }

  private static TransactionVerdict parseRejection(String message) {
    Matcher index = OPERATION_INDEX.matcher(message);
    assertThat(index.find()).as("'%s' names an operation", message).isTrue();
    return TransactionVerdict.ofFailure("rejected", Integer.parseInt(index.group(1)));
  }
}
