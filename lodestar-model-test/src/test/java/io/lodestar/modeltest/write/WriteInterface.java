package io.lodestar.modeltest.write;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.LodestarException;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.WriteResult;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.CommandRunner;
import io.lodestar.modeltest.harness.HttpCaller;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.Operation;
import io.lodestar.modeltest.model.Outcome;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** The interfaces that take any write and report its outcome. */
enum WriteInterface {
  JAVA_PIPELINED {
    @Override
    List<Outcome> submitWrites(RandomTable table, Random random, List<List<Operation>> writes) {
      List<CompletableFuture<WriteResult>> results =
          writes.stream()
              .map(ClientObjects::toClientWrite)
              .map(table.getHandle(ClientRole.WRITE)::writeAsync)
              .toList();
      return results.stream().map(WriteInterface::awaitOutcome).toList();
    }
  },

  JAVA_IDEMPOTENT {
    @Override
    List<Outcome> submitWrites(RandomTable table, Random random, List<List<Operation>> writes) {
      Table handle = table.getHandle(ClientRole.WRITE);
      Map<String, Runnable> rowChecks = new LinkedHashMap<>();
      List<Outcome> outcomes = new ArrayList<>();
      for (List<Operation> write : writes) {
        outcomes.add(
            submitTwice(
                random,
                key -> {
                  Outcome outcome =
                      awaitOutcome(handle.writeAsync(ClientObjects.toClientWrite(write), key));
                  rowChecks.put(key, () -> checkReturnedRow(table, write, key, outcome));
                  return outcome;
                }));
      }
      rowChecks.values().forEach(Runnable::run);
      return outcomes;
    }
  },

  COMMAND_LINE {
    @Override
    List<Outcome> submitWrites(RandomTable table, Random random, List<List<Operation>> writes) {
      CommandRunner.Result result =
          table
              .cluster()
              .getCommandRunner()
              .runCommand(
                  random,
                  JsonFormat.formatLines(Lists.transform(writes, JsonFormat::toRequest)),
                  List.of("write", table.name()));
      List<Outcome> outcomes =
          JsonFormat.parseLines(result.out()).stream().map(JsonFormat::parseOutcome).toList();
      assertThat(result.exitCode())
          .as("exit code after: %s", result.err())
          .isEqualTo(outcomes.contains(Outcome.REJECTED) ? 2 : 0);
      return outcomes;
    }
  },

  HTTP {
    @Override
    List<Outcome> submitWrites(RandomTable table, Random random, List<List<Operation>> writes) {
      return writes.stream()
          .map(
              write ->
                  drawChance(random, 0.2)
                      ? submitTwice(random, key -> postWrite(table, random, write, key))
                      : postWrite(table, random, write, null))
          .toList();
    }
  };

  /** Applies {@code writes} in order, and returns their outcomes. */
  abstract List<Outcome> submitWrites(
      RandomTable table, Random random, List<List<Operation>> writes);

  /** Returns whether a write is sent without waiting for the one before. */
  boolean isPipelined() {
    return this == JAVA_PIPELINED || this == COMMAND_LINE;
  }

  /** Repeats an applied write, whose row later ones may have replaced, and checks that row. */
  private static void checkReturnedRow(
      RandomTable table, List<Operation> write, String idempotencyKey, Outcome outcome) {
    if (outcome.offset() == null
        || write.size() > 1
        || write.getFirst().type() == Operation.Type.DELETE) {
      return;
    }
    ModelChange change =
        table
            .model()
            .listChanges(
                Map.of(outcome.bucket(), outcome.offset()),
                Map.of(outcome.bucket(), outcome.offset() + 1))
            .getFirst();
    StoredRow returned =
        table
            .getHandle(ClientRole.WRITE)
            .writeReturningRow(ClientObjects.toClientWrite(write), idempotencyKey)
            .orElseThrow();
    assertThat(ClientObjects.toModelRow(returned.row()))
        .as("row returned by %s", write)
        .isEqualTo(ModelRows.projectRow(change.after(), table.getColumns()));
  }

  private static Outcome submitTwice(Random random, Function<String, Outcome> submitWithKey) {
    String idempotencyKey =
        random.nextLong() % 2 == 0
            ? IdempotencyKeys.generateKey()
            : IdempotencyKeys.formatKey(Instant.now(), UUID.randomUUID().toString());
    Outcome outcome = submitWithKey.apply(idempotencyKey);
    assertThat(submitWithKey.apply(idempotencyKey))
        .as("outcome of a repeated write")
        .isEqualTo(outcome);
    return outcome;
  }

  private static Outcome postWrite(
      RandomTable table, Random random, List<Operation> write, String idempotencyKey) {
    HttpResponse<String> response =
        table
            .cluster()
            .getHttpCaller()
            .postJson(random, table.name() + "/write", JsonFormat.toRequest(write), idempotencyKey);
    return response.statusCode() == 400
        ? Outcome.REJECTED
        : JsonFormat.parseOutcome(JsonFormat.parseJson(HttpCaller.requireSuccess(response)));
  }

  private static Outcome awaitOutcome(CompletableFuture<WriteResult> result) {
    try {
      return switch (result.join()) {
        case WriteResult.Applied applied -> Outcome.ofApplied(applied.bucket(), applied.offset());
        case WriteResult.GuardFailed failed -> Outcome.ofFailedCondition(failed.bucket());
        case WriteResult.NotFound missing -> Outcome.ofMissingRow(missing.bucket());
      };
    } catch (CompletionException e) {
      if (e.getCause() instanceof LodestarException failure
          && failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
        return Outcome.REJECTED;
      }
      throw e;
    }
  }
}
