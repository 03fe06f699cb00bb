package io.lodestar.cli.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Assignment;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.launcher.ProcessCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Transactions through Java, HTTP and the command line. Backticks stand for quotes. */
@Timeout(180)
class TransactionApiIT {
  private static final Schema SCHEMA = Schema.parse("id INT, n INT, note STRING", "id");
  private static final String PATH = "/v1/transactions";

  /** The operations that follow a valid one, and what they get. */
  record InvalidCase(List<String> operations, int status, String error) {
    @Override
    public String toString() {
      return error;
    }
  }

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static HttpNodes http;
  private static Lodestar client;
  private static Table unchanged;

  @BeforeAll
  static void startCluster() {
    cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(3));
    http = new HttpNodes(cluster);
    client = Lodestar.connectToCluster(cluster.getServers());
    unchanged = createTable("unchanged");
    createTable("other").upsertRow(Row.of("id", 1).withValue("n", Integer.MAX_VALUE));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  static Stream<InvalidCase> listInvalidCases() {
    String largeRow = "{`table`:`other`,`op`:`upsert`,`row`:{`id`:2,`note`:`%s`}}";
    return Stream.of(
        new InvalidCase(List.of(formatIncrement("absent", 1)), 404, "ops[1]: table 'absent'"),
        new InvalidCase(List.of(formatIncrement("other", 1)), 400, "ops[1]: adding 1 to column"),
        new InvalidCase(
            Collections.nCopies(100, formatIncrement("other", 2)),
            400,
            "ops[100]: a transaction has at most 100"),
        new InvalidCase(
            List.of(largeRow.formatted("x".repeat(1 << 20))), 400, "ops[1]: the row is too large"),
        new InvalidCase(
            Collections.nCopies(5, largeRow.formatted("x".repeat(1_000_000))),
            400,
            "ops[5]: the transaction is too large"),
        new InvalidCase(
            List.of("{`table`:`other`,`op`:`delete`,`key`:{`sku`:1}}"),
            400,
            "ops[1]: unknown column 'sku'"),
        new InvalidCase(
            List.of("{`table`:`other`,`op`:`batch`,`ops`:[]}"),
            400,
            "ops[1]: a transaction cannot contain a batch"),
        new InvalidCase(List.of("{`table`:7}"), 400, "ops[1]: 'table' must be a string"),
        new InvalidCase(List.of("[]"), 400, "ops[1]: an operation must be a JSON object"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidCases")
  void invalidOperationFailsTheWholeTransaction(InvalidCase invalid) {
    List<String> operations = new ArrayList<>(invalid.operations());
    operations.addFirst(formatIncrement("unchanged", 1));
    String body = formatTransaction(operations.toArray(String[]::new));

    HttpResponse<String> response = http.sendPost(1, PATH, body);
    CliRun run = runWrite("unchanged", body);

    assertThat(response.statusCode()).as(response.body()).isEqualTo(invalid.status());
    assertThat(CliRun.parseJson(response.body()).get("error").asText()).startsWith(invalid.error());
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.getField("status")).containsExactly("rejected");
    assertThat(run.getField("error").getFirst()).startsWith(invalid.error());
    assertThat(unchanged.lookupRow(Row.of("id", 1))).isEmpty();
  }

  @Test
  void httpRefusesAnEmptyTransactionAndAnOperationWithoutTable() {
    assertThat(http.sendPost(1, PATH, "{`ops`:[]}").body()).contains("has 0 operations");
    assertThat(http.sendPost(1, PATH, "{`ops`:[{`op`:`delete`,`key`:{`id`:1}}]}").body())
        .contains("ops[0]: 'table' is missing");
    assertThat(http.sendPost(1, "/v1/tables/other/write", formatTransaction()).body())
        .contains("POST /v1/transactions");
  }

  @Test
  void repetitionThroughAnyInterfaceGetsTheFirstResult() {
    Table first = createTable("first");
    Table second = createTable("second");
    String key = IdempotencyKeys.generateKey();
    String body = formatTransaction(formatIncrement("first", 1), formatIncrement("second", 2));

    JsonNode result = CliRun.parseJson(http.sendPost(2, PATH, body, "Idempotency-Key", key).body());
    CliRun repetition = runWrite("first", "{`idempotency_key`:`" + key + "`," + body.substring(1));
    var transaction =
        new Transaction().addWrite(first, createIncrement(1)).addWrite(second, createIncrement(2));

    assertThat(result.get("results").findValuesAsText("table")).containsExactly("first", "second");
    assertThat(repetition.getLines().getFirst().get("results")).isEqualTo(result.get("results"));
    assertThat(client.commitTransaction(transaction, key).isApplied()).isTrue();
    String reordered = formatTransaction(formatIncrement("second", 2), formatIncrement("first", 1));
    assertThat(http.sendPost(3, PATH, reordered, "Idempotency-Key", key).statusCode())
        .isEqualTo(400);
    assertThat(List.of(readCount(first, 1), readCount(second, 2))).containsOnly(1);
  }

  @Test
  void commandLineKeepsTheOrderOfEachRow() {
    Table table = createTable("ordered");
    String step = "{`op`:`update`,`key`:{`id`:%d},`add`:{`n`:1},`if`:`n = %d`}";
    List<String> lines = new ArrayList<>(List.of("{`op`:`upsert`,`row`:{`id`:1,`n`:0}}"));
    for (int count = 0; count < 30; count++) {
      String operation = step.formatted(1, count);
      lines.add(
          count % 3 == 0
              ? operation
              : formatTransaction(operation, formatIncrement("ordered", 2 + count)));
    }
    lines.add(
        "{`ops`:[%s,%s],`op`:`transaction`}"
            .formatted(step.formatted(1, 30), step.formatted(0, 0)));

    CliRun run = runWrite("ordered", String.join("\n", lines)).expectExitCode(0);

    assertThat(run.getField("status").subList(0, 31)).containsOnly("applied");
    assertThat(run.getField("status").getLast()).isEqualTo("condition_failed");
    assertThat(run.getField("failed_op").getLast()).isEqualTo("1");
    assertThat(readCount(table, 1)).isEqualTo(30);
  }

  @Test
  void droppedTableIsNotFoundAndItsSuccessorIsUsedOverHttp() {
    Table kept = createTable("kept");
    Table dropped = createTable("reused");
    String body = formatTransaction(formatIncrement("kept", 1), formatIncrement("reused", 1));
    assertThat(http.sendPost(1, PATH, body).statusCode()).isEqualTo(200);
    Table successor;
    try (Lodestar other = Lodestar.connectToCluster(cluster.getServers())) {
      other.getAdmin().dropTable("reused");
      other.createTable(TableSpec.of("reused", SCHEMA));
      // Either table may coordinate.
      for (int id = 1; id <= 20; id++) {
        var transaction =
            new Transaction()
                .addWrite(kept, createIncrement(id))
                .addWrite(dropped, createIncrement(id));
        assertThatThrownBy(() -> client.commitTransaction(transaction))
            .hasMessageStartingWith("ops[1]: ")
            .isInstanceOfSatisfying(
                LodestarException.class,
                failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
      }
      successor = client.openTable("reused");
    }

    assertThat(http.sendPost(1, PATH, body).statusCode()).isEqualTo(200);
    assertThat(List.of(readCount(kept, 1), readCount(successor, 1))).containsExactly(2, 1);
  }

  @Test
  void repetitionAfterATableIsReplacedDoesNotApplyAgainInTheOthers() {
    Table kept = createTable("surviving");
    createTable("replaced");
    List<String> keys = Stream.generate(IdempotencyKeys::generateKey).limit(20).toList();
    for (int attempt = 0; attempt < 2; attempt++) {
      for (int id = 0; id < keys.size(); id++) {
        String body =
            formatTransaction(
                formatIncrement("surviving", id),
                formatIncrement("surviving", 100 + id),
                formatIncrement("replaced", 200 + id));
        var unused = http.sendPost(1, PATH, body, "Idempotency-Key", keys.get(id));
      }
      if (attempt == 0) {
        client.getAdmin().dropTable("replaced");
        client.getAdmin().restoreTable("replaced", "replaced", null, 0);
      }
    }
    assertThat(IntStream.range(0, keys.size()).map(id -> readCount(kept, id))).containsOnly(1);

    // The restore has put the horizon a minute ahead, which a generated key must get past.
    var unkeyed = new Transaction().addWrite(client.openTable("replaced"), createIncrement(1));
    assertThat(client.commitTransaction(unkeyed).isApplied()).isTrue();
  }

  @Test
  void columnThatAnotherClientHasAddedCanBeWritten() {
    Table table = createTable("growing");
    try (Lodestar other = Lodestar.connectToCluster(cluster.getServers())) {
      other.getAdmin().addColumn("growing", Column.parse("added INT"));
      var foreign = new Transaction().addWrite(other.openTable("growing"), createIncrement(1));
      assertThatThrownBy(() -> client.commitTransaction(foreign))
          .hasMessage("ops[0]: table 'growing' was opened by another client");
    }
    var transaction = new Transaction();
    for (int id = 0; id < 10; id++) {
      transaction.addWrite(table, Write.upsert(Row.of("id", id).withValue("added", id)));
    }

    assertThat(client.commitTransaction(transaction).isApplied()).isTrue();
    assertThat(table.lookupRow(Row.of("id", 7)).orElseThrow().row().getValue("added")).isEqualTo(7);
  }

  @Test
  void operationsFollowTheirColumnsNamesThroughSchemaChanges() {
    Table table =
        client.createTable(TableSpec.of("altered", Schema.parse("id INT, n INT, m INT", "id")));
    Table plain = createTable("unaltered");
    var transaction = new Transaction();
    IntStream.range(0, 5).forEach(id -> transaction.addWrite(plain, createIncrement(id)));
    transaction.addWrite(table, createIncrement(9));
    String key = IdempotencyKeys.generateKey();
    TransactionResult first = client.commitTransaction(transaction, key);
    try (Lodestar other = Lodestar.connectToCluster(cluster.getServers())) {
      other
          .getAdmin()
          .alterColumns("altered", new SchemaChange.RenameColumns(Map.of("n", "m", "m", "n")));
      assertThat(client.commitTransaction(transaction).isApplied()).isTrue();
      assertThat(table.lookupRow(Row.of("id", 9)).orElseThrow().row())
          .isEqualTo(Row.of("id", 9).withValue("n", 1).withValue("m", 1));
      other.getAdmin().dropColumn("altered", "n");
    }

    // The client learns of the drop during the first repetition.
    assertThat(client.commitTransaction(transaction, key)).isEqualTo(first);
    assertThat(client.commitTransaction(transaction, key)).isEqualTo(first);
    assertThatThrownBy(() -> client.commitTransaction(transaction, IdempotencyKeys.generateKey()))
        .hasMessageStartingWith("ops[5]: unknown column 'n'");
    assertThat(readCount(plain, 0)).isEqualTo(2);
  }

  @Test
  void cutsHaveWholeTransactionsInEveryInterface() {
    Table left = createTable("cut_left");
    Table right = createTable("cut_right");
    var isLoading = new AtomicBoolean(true);
    Runnable transferUnit =
        () -> {
          var random = ThreadLocalRandom.current();
          var transaction =
              new Transaction()
                  .addWrite(left, createIncrement(random.nextInt(50)))
                  .addWrite(right, createIncrement(random.nextInt(50)));
          assertThat(client.commitTransaction(transaction).isApplied()).isTrue();
        };
    transferUnit.run();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 16; index++) {
        threads.execute(
            () -> {
              while (isLoading.get()) {
                transferUnit.run();
              }
            });
      }
      try {
        checkCutsOfCounters();
      } finally {
        isLoading.set(false);
      }
    }
  }

  /** Each transaction makes one change in both tables, so their sums are equal at a cut. */
  private static void checkCutsOfCounters() {
    String difference = "SELECT (SELECT sum(n) FROM cut_left) - (SELECT sum(n) FROM cut_right) d";
    String script =
        "CREATE TABLE copied AS FROM cut_left; " + difference.replace("cut_left", "copied");
    assertThat(runCommand("sql", difference).getField("d")).containsExactly("0");
    assertThat(runCommand("sql", script).getField("d")).containsExactly("0");

    CliRun cut = runCommand("cut", "cut_left", "cut_right");
    assertThat(cut.getField("table")).containsExactly("cut_left", "cut_right");
    List<String> positions = cut.getField("position");
    assertThat(runCommand("changes", "cut_right", "--to", positions.getLast()).getLines())
        .hasSize(
            runCommand("scan", "cut_left", "--as-of", positions.getFirst()).getField("n").stream()
                .mapToInt(Integer::parseInt)
                .sum());

    List<Long> changeCounts = new ArrayList<>();
    for (JsonNode table :
        CliRun.parseJson(http.sendGet(2, "/v1/cut?tables=cut_left,cut_right").body())
            .get("positions")) {
      String path =
          "/v1/tables/%s/changes?to=%s"
              .formatted(table.get("table").asText(), table.get("position").asText());
      changeCounts.add(
          http.sendGet(3, path).body().lines().filter(line -> line.contains("\"op\"")).count());
    }
    assertThat(changeCounts.getFirst()).isPositive().isEqualTo(changeCounts.getLast());
    assertThat(http.sendGet(1, "/v1/cut?tables=cut_left,absent").statusCode()).isEqualTo(404);
    assertThat(http.sendGet(1, "/v1/cut").statusCode()).isEqualTo(400);
    assertThat(http.sendGet(1, "/v1/tables/cut_left/changes?buckets=0&to=0:999999999").body())
        .contains("beyond");
    assertThat(
            http.sendGet(1, "/v1/tables/cut_left/changes?to=" + positions.getLast()).statusCode())
        .isEqualTo(409);
  }

  private static CliRun runCommand(String... arguments) {
    return CliRun.run("", ObjectArrays.concat(arguments, "--server=" + cluster.getServers()))
        .expectExitCode(0);
  }

  @CanIgnoreReturnValue
  private static Table createTable(String name) {
    return client.createTable(TableSpec.of(name, SCHEMA).withBucketCount(4));
  }

  private static Write createIncrement(int id) {
    return Write.update(Row.of("id", id), Assignment.addValue("n", 1));
  }

  private static int readCount(Table table, int id) {
    return (int) table.lookupRow(Row.of("id", id)).orElseThrow().row().getValue("n");
  }

  private static String formatIncrement(String tableName, int id) {
    return "{`table`:`%s`,`op`:`update`,`key`:{`id`:%d},`add`:{`n`:1}}".formatted(tableName, id);
  }

  private static String formatTransaction(String... operations) {
    return "{`op`:`transaction`,`ops`:[" + String.join(", ", operations) + "]}";
  }

  private static CliRun runWrite(String tableName, String input) {
    return CliRun.run(
        input.replace('`', '"') + "\n", "write", tableName, "--server", cluster.getServers());
  }
}
