package io.lodestar.cli.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Assignment;
import io.lodestar.client.Guard;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes that return their row. Backticks stand for quotes. */
@Timeout(180)
class ReturningIT {
  private static final int WRITE_COUNT = 2000;
  private static final Row KEY = Row.of("id", 1);
  private static final Write INCREMENT = Write.update(KEY, Assignment.addValue("n", 1));
  private static final String JSON_INCREMENT =
      "{`op`:`update`,`key`:{`id`:1},`add`:{`n`:1},`returning`:true}";

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static HttpNodes http;
  private static Lodestar client;

  @BeforeAll
  static void startCluster() {
    cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
    http = new HttpNodes(cluster);
    client = Lodestar.connectToCluster(cluster.getServers());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void pipelinedIncrementsEachGetTheirOwnValue() {
    Table table = createTable("pipelined");
    var rows =
        Stream.generate(() -> table.writeReturningRowAsync(INCREMENT, null))
            .limit(WRITE_COUNT)
            .toList();
    assertThat(rows.stream().map(row -> row.join().orElseThrow().row().getValue("n")))
        .isEqualTo(listNumbers(1));

    CliRun run = runWrite("pipelined", (JSON_INCREMENT + "\n").repeat(WRITE_COUNT));
    assertThat(run.expectExitCode(0).getLines().stream().map(line -> line.at("/row/n").asInt()))
        .isEqualTo(listNumbers(WRITE_COUNT + 1));
  }

  @Test
  void repetitionGetsTheOriginalRowAfterADelete() {
    Table table = createTable("repeated");
    String key = IdempotencyKeys.generateKey();
    StoredRow first = table.writeReturningRow(INCREMENT, key).orElseThrow();
    table.write(INCREMENT);
    table.deleteRow(KEY);

    assertThat(first.row()).isEqualTo(KEY.withValue("n", 1));
    assertThat(table.writeReturningRow(INCREMENT, key)).contains(first);
    assertThat(
            http.sendPost(1, "/v1/tables/repeated/write", JSON_INCREMENT, "Idempotency-Key", key)
                .body())
        .contains("\"row\":{\"id\":1,\"n\":1}");
  }

  @Test
  void failedGuardHasNoRowAndOtherUsesAreRefused() {
    Table table = createTable("refused");
    assertThat(table.writeReturningRow(INCREMENT.withGuard(Guard.rowExists()))).isEmpty();
    assertThatThrownBy(() -> table.writeReturningRow(Write.batch(INCREMENT, INCREMENT)))
        .hasMessageContaining("only a single upsert or update");
    List<String> lines =
        List.of(
            "{`op`:`batch`,`ops`:[" + JSON_INCREMENT + "]}",
            "{`op`:`transaction`,`ops`:[" + JSON_INCREMENT + "]}",
            "{`op`:`delete`,`key`:{`id`:1},`returning`:true}");
    assertThat(runWrite("refused", String.join("\n", lines)).getField("error"))
        .hasSize(3)
        .allMatch(error -> error.contains("'returning'"));
    assertThat(
            http.sendPost(1, "/v1/tables/refused/multi-write", "[" + JSON_INCREMENT + "]").body())
        .contains("'returning' is only for a single write");
    assertThat(table.lookupRow(KEY)).isEmpty();
  }

  private static List<Integer> listNumbers(int first) {
    return IntStream.range(first, first + WRITE_COUNT).boxed().toList();
  }

  private static Table createTable(String name) {
    return client.createTable(
        TableSpec.of(name, Schema.parse("id INT, n INT", "id")).withReplicaCount(1));
  }

  private static CliRun runWrite(String tableName, String input) {
    return CliRun.run(
        input.replace('`', '"'), "write", tableName, "--server", cluster.getServers());
  }
}
