package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.cli.CliRun;
import io.lodestar.cli.Main;
import io.lodestar.cli.StandardStreams;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import io.lodestar.launcher.ProcessCluster;
import java.io.ByteArrayOutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The data commands against three server processes. JSON is written with backticks for quotes. */
@Timeout(180)
class DataCommandsIT {
  private static final String ITEM_COLUMNS = "sku STRING, stock BIGINT, price INT NOT NULL";

  @TempDir static Path directory;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        ProcessCluster.start(
            directory, ProcessCluster.createTestSpec(3).withSetting("wal.retained-size", "0"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void writeRepeatsPrintedChangesExactly() {
    String columns =
        "id BIGINT, price DECIMAL(38,2), ratio DOUBLE, data BYTES, seen TIMESTAMP, note STRING";
    createTable("printed", columns, "id", 2);
    createTable("replayed", columns, "id", 3);
    write(
            "printed",
            "{`op`:`upsert`,`row`:{`id`:9007199254740993,`price`:`123456789012345678901234567890.01`,`ratio`:`NaN`,`data`:`AP8=`,`seen`:`2027-01-10 06:18:00.000001+00`,`note`:`a`}}",
            "{`op`:`upsert`,`row`:{`id`:9007199254740992,`note`:`b`}}",
            "{`op`:`upsert`,`row`:{`id`:3,`ratio`:0.1,`note`:`c`}}",
            "{`op`:`update`,`key`:{`id`:3},`set`:{`note`:null}}",
            "{`op`:`delete`,`key`:{`id`:9007199254740992}}")
        .expectExitCode(0);

    CliRun copied =
        run(
            run("", "changes", "printed", "--positions").out(),
            "write",
            "replayed",
            "--input-format=changes");

    assertThat(copied.expectExitCode(0).getField("status")).hasSize(5).containsOnly("applied");
    List<String> expected = run("", "scan", "printed").out().lines().toList();
    assertThat(run("", "scan", "replayed").out().lines())
        .hasSize(2)
        .containsExactlyInAnyOrderElementsOf(expected);

    String projected = run("", "changes", "printed", "--columns=id,note").out();
    run(projected, "write", "replayed", "--input-format=changes").expectExitCode(0);
    assertThat(run("", "scan", "replayed").out().lines())
        .containsExactlyInAnyOrderElementsOf(expected);

    String keyless = run("", "changes", "printed", "--columns=note").out();
    for (String input :
        List.of(keyless, "{\"op\":\"delete\",\"key\":{\"id\":3}}", "{\"op\":\"insert\"}", "{}")) {
      assertThat(
              run(input, "write", "replayed", "--input-format=changes")
                  .expectExitCode(2)
                  .getField("status"))
          .containsOnly("rejected");
    }
  }

  @Test
  void errorNamesTheTableOption() {
    createTable("optioned", "id INT", "id", 1);

    assertThat(run("", "table", "set", "optioned", "restored-from=abc").expectExitCode(2).err())
        .contains("table option 'restored-from' cannot be changed");
  }

  @Test
  void retentionThatExpiresHistoryNeedsConfirmation() throws InterruptedException {
    createTable("aging", "id INT", "id", 2);
    run("", "table", "set", "aging", "retention=90d").expectExitCode(0);
    write("aging", "{`op`:`upsert`,`row`:{`id`:1}}", "{`op`:`upsert`,`row`:{`id`:2}}")
        .expectExitCode(0);
    run("", "table", "set", "aging", "retention=30d").expectExitCode(0);
    Thread.sleep(1100);

    assertThat(run("", "table", "set", "aging", "retention=6M", "--yes").expectExitCode(2).err())
        .contains("months or minutes");
    assertThat(run("", "table", "set", "aging", "retention=1s").expectExitCode(2).err())
        .contains("2 of its 2 changes", "--yes");
    assertThat(run("", "table", "describe", "aging").out()).contains("30d");
    CliRun confirmed = run("", "table", "set", "aging", "retention=1s", "--yes").expectExitCode(0);
    assertThat(confirmed.err()).contains("2 of its 2 changes");
    assertThat(confirmed.out()).contains("1s");
    run("", "table", "set", "aging", "retention=1001ms").expectExitCode(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      table restore copy --as-of=NOW | invalid time 'NOW'
      table restore copy --as-of= | invalid time ''
      table restore copy --as-of=+999999999-01-01 | invalid time '+999999999-01-01'
      table restore copy --from= | invalid table name ''
      table restore copy --from=no-such | invalid table name 'no-such'
      table set copy retention=9d retention=1d | option 'retention' is repeated
      table create copy --columns=id --primary-key=id --buckets=1 --option=retention=9d --option=retention=1d | option 'retention' is repeated
      """)
  void invalidTableArgumentIsNamed(String commandLine, String expectedError) {
    assertThat(run("", commandLine.split(" ")).expectExitCode(2).err()).contains(expectedError);
  }

  @Test
  void everyTypeRoundTripsAsKeyAndValueThroughHotAndColdViews() {
    String columns =
        "b BOOLEAN, i INT, l BIGINT, f FLOAT, d DOUBLE, n DECIMAL(10,2), w DECIMAL(38,4), s STRING, y BYTES, day DATE, t TIMESTAMP, u UUID";
    String low =
        "`b`:false,`i`:-2147483648,`l`:-9223372036854775808,`f`:-1.5,`d`:`-Infinity`,`n`:`-99999999.99`,`w`:`-9999999999999999999999999999999999.9999`,`s`:``,`y`:``,`day`:`0001-01-01`,`t`:`1969-12-31T23:59:59.999999Z`,`u`:`00000000-0000-0000-0000-000000000000`";
    String high =
        "`b`:true,`i`:2147483647,`l`:9223372036854775807,`f`:0.1,`d`:1.7976931348623157E308,`n`:`0.10`,`w`:`1.0000`,`s`:`é😀\\n\\u0000`,`y`:`AP8=`,`day`:`9999-12-31`,`t`:`2027-01-31T12:00:00Z`,`u`:`ffffffff-ffff-ffff-ffff-ffffffffffff`";
    String nulls = high.replaceAll(":(`[^`]*`|[^,]+)", ":null");
    createTable("as_values", "id INT, " + columns, "id", 2);
    createTable("as_keys", columns, "b,i,l,f,d,n,w,s,y,day,t,u", 2);
    List<String> valueRows =
        List.of("{`id`:1," + low + "}", "{`id`:2," + high + "}", "{`id`:3," + nulls + "}");
    List<String> keyRows = List.of("{" + low + "}", "{" + high + "}");
    checkRoundTrip("as_values", valueRows, List.of("{`id`:1}", "{`id`:2}", "{`id`:3}"));
    checkRoundTrip("as_keys", keyRows, keyRows);
  }

  @Test
  void linesWithIdempotencyKeysApplyOnceAndInOrder() {
    createTable("keyed", ITEM_COLUMNS, "sku", 1);
    Instant now = Instant.now();
    String[] lines =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    "{`op`:`upsert`,`row`:{`sku`:`milk`,`price`:%d},`idempotency_key`:`%s/%d`}"
                        .formatted(index, now, index))
            .toArray(String[]::new);

    CliRun first = write("keyed", lines).expectExitCode(0);
    assertThat(first.getField("offset"))
        .map(String::valueOf)
        .isEqualTo(IntStream.range(0, 20).mapToObj(String::valueOf).toList());
    assertThat(write("keyed", lines).expectExitCode(0).out()).isEqualTo(first.out());
    assertThat(
            write("keyed", "{`op`:`delete`,`key`:{`sku`:`milk`},`idempotency_key`:`order-1`}")
                .expectExitCode(2)
                .err())
        .contains("UUIDv7");
    assertThat(write("keyed", "{`op`:`batch`,`ops`:[" + lines[0] + "]}").expectExitCode(2).err())
        .contains("no field 'idempotency_key'");
    assertThat(run("", "table", "key-horizon", "keyed").expectExitCode(0).out())
        .contains(quote("`horizon`:null"));
  }

  @Test
  void operationsAndConditionsGiveTheirStatuses() {
    createTable("operations", ITEM_COLUMNS, "sku", 1);
    CliRun results =
        write(
                "operations",
                "{`op`:`upsert`,`row`:{`sku`:`milk`,`price`:189},`if_exists`:false}",
                "{`op`:`upsert`,`row`:{`sku`:`milk`,`price`:1},`if_exists`:false}",
                "{`key`:{`sku`:`milk`},`add`:{`stock`:3},`op`:`update`}",
                "{`op`:`update`,`key`:{`sku`:`milk`},`set`:{`price`:179},`add`:{`stock`:-2},`if`:`stock >= 2`}",
                "{`op`:`update`,`key`:{`sku`:`milk`},`add`:{`stock`:-2},`if`:`stock >= 2`}",
                "",
                "{`op`:`update`,`key`:{`sku`:`milk`},`set`:{`price`:179}}\r",
                "{`op`:`update`,`key`:{`sku`:`eggs`},`set`:{`price`:1},`if`:`stock IS NULL`}",
                "{`op`:`update`,`key`:{`sku`:`eggs`},`set`:{`price`:250}}",
                "{`op`:`delete`,`key`:{`sku`:`eggs`},`if_version`:3}",
                "{`op`:`delete`,`key`:{`sku`:`eggs`},`if_version`:4}",
                "{`op`:`delete`,`key`:{`sku`:`eggs`}}")
            .expectExitCode(0);
    assertThat(String.join(" ", results.getField("status")))
        .isEqualTo(
            "applied condition_failed applied applied condition_failed applied condition_failed applied condition_failed applied not_found");
    assertThat(String.join(" ", results.getField("offset")))
        .isEqualTo("0 null 1 2 null 3 null 4 null 5 null");
    assertThat(
            run("", "get", "operations", quote("{`sku`:`milk`}"), quote("{`sku`:\n`eggs`}"))
                .getLines())
        .containsExactly(
            parse("{`row`:{`sku`:`milk`,`stock`:1,`price`:179},`bucket`:0,`version`:3}"),
            parse("{`row`:null,`bucket`:0,`version`:null}"));
    CliRun changes = run("", "changes", "operations", "--from", "0:2", "--columns", "price");
    assertThat(changes.getField("op")).containsExactly("update", "update", "insert", "delete");
    assertThat(changes.getLines().getFirst().get("before")).isEqualTo(parse("{`price`:189}"));
    assertThat(changes.getLines().getLast().get("after").isNull()).isTrue();
    String position =
        run("", "changes", "operations", "--positions").getField("position").getLast();
    assertThat(run("", "scan", "operations", "--as-of", position).expectExitCode(0).getLines())
        .containsExactly(parse("{`sku`:`milk`,`stock`:1,`price`:179}"));
    assertThat(run("", "scan", "operations", "--as-of", "0:1").getLines())
        .containsExactly(parse("{`sku`:`milk`,`stock`:3,`price`:189}"));
    assertThat(
            run(
                    "",
                    "scan",
                    "operations",
                    "--as-of",
                    "0:4",
                    "--where",
                    "price > 200",
                    "--columns",
                    "sku,stock",
                    "--format",
                    "csv")
                .out())
        .isEqualTo("sku,stock\neggs,\n");
  }

  @Test
  void batchAppliesWholeOrNotAtAll() {
    run(
            "",
            "table",
            "create",
            "batches",
            "--columns",
            "id INT, line INT, n INT",
            "--primary-key",
            "id,line",
            "--bucket-key",
            "id",
            "--buckets",
            "1")
        .expectExitCode(0);
    CliRun results =
        write(
                "batches",
                "{`op`:`batch`,`ops`:[{`op`:`upsert`,`row`:{`id`:1,`line`:1,`n`:1}},{`op`:`update`,`key`:{`id`:1,`line`:1},`add`:{`n`:1}},{`op`:`upsert`,`row`:{`id`:1,`line`:2,`n`:5}}]}",
                "{`op`:`batch`,`ops`:[{`op`:`delete`,`key`:{`id`:1,`line`:1}},{`op`:`upsert`,`row`:{`id`:1,`line`:2},`if_exists`:false}]}",
                "{`op`:`batch`,`ops`:[{`op`:`delete`,`key`:{`id`:1,`line`:1}},{`op`:`upsert`,`row`:{`id`:2,`line`:1}}]}")
            .expectExitCode(2);
    assertThat(results.getField("status"))
        .containsExactly("applied", "condition_failed", "rejected");
    assertThat(results.getField("error").getLast()).contains("bucket key");
    assertThat(run("", "get", "batches", "--bucket-key", quote("{`id`:1}")).getLines())
        .extracting(line -> line.at("/row/n").asInt())
        .containsExactlyInAnyOrder(2, 5);
  }

  @Test
  void invalidOperationNamesItsCauseAndAffectsNoOther() {
    createTable("invalid", ITEM_COLUMNS + ", note STRING", "sku", 1);
    Map<String, String> errors = new LinkedHashMap<>();
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`,`price`:`1`}}", "column 'price' has type INT");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`,`price`:1.5}}", "cannot hold 1.5");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`,`price`:2147483648}}", "cannot hold 2147483648");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`,`price`:1e999999999}}", "column 'price'");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`,`price`:1e99999999999}}", "1e99999999999");
    errors.put("{`op`:`upsert`,`row`:{`sku`:[],`price`:1}}", "cannot hold a JSON array");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`\\ud800`,`price`:1}}", "column 'sku'");
    errors.put("{`op`:`upsert`,`row`:{`sku`:null,`price`:1}}", "key column 'sku' cannot be null");
    errors.put("{`op`:`upsert`,`row`:{`price`:1}}", "key column 'sku' is missing");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`}}", "'price' is NOT NULL");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`,`color`:1}}", "unknown column 'color'");
    errors.put("{`op`:`upsert`,`row`:{`sku`:`a`,`price`:1,`price`:2}}", "Duplicate field 'price'");
    errors.put(
        "{`op`:`upsert`,`row`:{`sku`:`a`,`price`:1,`note`:`" + "x".repeat(1 << 20) + "`}}",
        "the row is too large");
    errors.put(
        "{`op`:`upsert`,`row`:{`sku`:`" + "x".repeat(9000) + "`,`price`:1}}", "the limit is 8192");
    errors.put("x".repeat(JsonRequestParser.MAX_JSON_BYTES + 1), "the line is too large");
    errors.put("{`op`:`update`,`key`:{`sku`:`absent`},`add`:{`stock`:1}}", "'price' is NOT NULL");
    errors.put(
        "{`op`:`update`,`key`:{`sku`:`ok`},`add`:{`stock`:9223372036854775807}}", "overflow");
    errors.put("{`op`:`update`,`key`:{`sku`:`ok`},`add`:{`note`:`x`}}", "cannot be incremented");
    errors.put(
        "{`op`:`update`,`key`:{`sku`:`ok`},`set`:{`sku`:`b`}}",
        "key column 'sku' cannot be in 'set'");
    errors.put("{`op`:`delete`,`key`:{`sku`:`ok`,`price`:1}}", "'price' is not in the key");
    errors.put("{`op`:`delete`,`key`:{`sku`:`ok`},`if`:`stock >`}", "cannot parse");
    errors.put("{`op`:`delete`,`key`:{`sku`:`ok`},`if_version`:null}", "'if_version' must be");
    errors.put("{`op`:`delete`,`key`:{`sku`:`ok`},`iff`:`stock > 1`}", "has no field 'iff'");
    errors.put("{`op`:`batch`,`ops`:[]}", "0 operations");
    errors.put("{`op`:`batch`,`ops`:[{`op`:`batch`,`ops`:[]}]}", "cannot contain a batch");
    errors.put("{`op`:`merge`}", "unknown op 'merge'");
    errors.put("{`op`:`delete`,`key`:{`sku`:`ok`}} {}", "more follows");
    errors.put("{`op`:`upsert`,", "invalid JSON");
    errors.put("[1]", "must be a JSON object");
    String increment = "{`op`:`update`,`key`:{`sku`:`ok`},`set`:{`price`:1},`add`:{`stock`:1}}";
    CliRun run =
        write(
                "invalid",
                errors.keySet().stream()
                    .flatMap(line -> Stream.of(increment, line))
                    .toArray(String[]::new))
            .expectExitCode(2);
    Iterator<JsonNode> results = run.getLines().iterator();
    for (String expected : errors.values()) {
      assertThat(results.next().get("status").asText()).isEqualTo("applied");
      JsonNode rejection = results.next();
      assertThat(rejection.get("error").asText()).contains(expected);
      assertThat(rejection.get("status").asText()).isEqualTo("rejected");
    }
    assertThat(run.err()).contains("line 2: column 'price'");
    CliRun lookups = run(quote("{`sku`:1}\n{`sku`:`ok`}\n"), "get", "invalid").expectExitCode(2);
    assertThat(lookups.getField("error").getFirst()).contains("column 'sku' has type STRING");
    assertThat(lookups.getLines().getLast().at("/row/stock").asInt()).isEqualTo(errors.size());
  }

  @Test
  void invalidCommandExitsWithTwo() {
    createTable("usage", ITEM_COLUMNS, "sku", 2);
    Map<String, String> errors = new LinkedHashMap<>();
    for (String command :
        List.of("write", "get", "changes", "scan", "table|describe", "table|buckets")) {
      errors.put(command + "|absent", "'absent'");
    }
    errors.put(
        "table|create|t|--columns|a TEXT|--primary-key|a|--buckets|1", "unknown type 'TEXT'");
    errors.put("table|create|t|--columns|a INT|--primary-key|b|--buckets|1", "unknown column 'b'");
    errors.put("table|create|t|--columns|a INT|--primary-key|a|--buckets|0", "bucket count 0");
    errors.put(
        "table|create|../t|--columns|a INT|--primary-key|a|--buckets|1", "invalid table name");
    errors.put("table|create|t|--columns|a INT|--buckets|1", "--primary-key");
    errors.put("table|add-column|usage|stock INT", "stock");
    errors.put("table|drop|usage", "--yes");
    errors.put("changes|usage|--from|yesterday", "invalid position 'yesterday'");
    errors.put("changes|usage|--from|2027-13-01", "invalid time");
    errors.put("changes|usage|--from|2:0", "bucket 2");
    errors.put("changes|usage|--from|0:5", "5");
    errors.put("changes|usage|--columns|color", "unknown column 'color'");
    errors.put("scan|usage|--as-of|0:0", "offset 0");
    errors.put("scan|usage|--as-of|2999-01-01", "future");
    errors.put("scan|usage|--where|stock ~ 1", "cannot parse");
    errors.put("scan|usage|--format|xml", "--format");
    errors.forEach(
        (command, message) -> {
          CliRun run = run("", command.split("\\|", -1));
          assertThat(run.exitCode() + " " + run.out() + run.err())
              .as(command)
              .startsWith("2 error: ")
              .contains(message);
        });
    assertThat(CliRun.run("", "table", "list", "--server", "localhost").expectExitCode(2).err())
        .contains("has no port");
  }

  @Test
  void tableLifecycle() {
    createTable("lifecycle", "id INT", "id", 3);
    assertThat(
            run(
                    "",
                    "table",
                    "create",
                    "lifecycle",
                    "--columns",
                    "id INT",
                    "--primary-key",
                    "id",
                    "--buckets",
                    "1")
                .expectExitCode(1)
                .err())
        .contains("exists");
    write("lifecycle", "{`op`:`upsert`,`row`:{`id`:1}}").expectExitCode(0);
    run("", "table", "add-column", "lifecycle", "note STRING").expectExitCode(0);
    assertThat(run("", "table", "describe", "lifecycle").getLines().getFirst().get("columns"))
        .isEqualTo(parse("[`id INT NOT NULL`,`note STRING`]"));
    assertThat(run("", "scan", "lifecycle").getLines())
        .containsExactly(parse("{`id`:1,`note`:null}"));
    List<JsonNode> buckets = run("", "table", "buckets", "lifecycle").getLines();
    assertThat(buckets)
        .hasSize(3)
        .allSatisfy(
            bucket -> assertThat(bucket.get("replicas")).hasSize(3).contains(bucket.get("leader")));
    assertThat(buckets.stream().mapToLong(bucket -> bucket.get("end_offset").asLong()).sum())
        .isEqualTo(1);
    assertThat(run("", "table", "list").getField("name")).contains("lifecycle");
    run("", "table", "drop", "lifecycle", "--yes").expectExitCode(0);
    assertThat(run("", "table", "list").getField("name")).doesNotContain("lifecycle");
    createTable("lifecycle", "id INT", "id", 1);
    assertThat(run("", "changes", "lifecycle").expectExitCode(0).out()).isEmpty();
  }

  @Test
  void streamsAndScansStartAtTimeLatestOrSnapshot() {
    createTable("positions", "id INT, n INT", "id", 1);
    for (String row : List.of("`id`:1,`n`:1", "`id`:2,`n`:1", "`id`:1,`n`:2")) {
      write("positions", "{`op`:`upsert`,`row`:{" + row + "}}").expectExitCode(0);
    }
    String secondTime = run("", "changes", "positions").getField("timestamp").get(1);
    assertThat(run("", "changes", "positions", "--from", secondTime).getField("offset"))
        .containsExactly("1", "2");
    assertThat(run("", "scan", "positions", "--as-of", secondTime).getField("n"))
        .containsExactly("1", "1");
    assertThat(run("", "changes", "positions", "--from", "latest").expectExitCode(0).out())
        .isEmpty();
    CliRun snapshot = run("", "changes", "positions", "--from", "snapshot");
    assertThat(snapshot.getField("offset")).containsExactly("1", "2");
    assertThat(snapshot.getField("op")).containsOnly("insert");
  }

  @Test
  void writeAnswersEachLineWhileItsInputStaysOpenAndSeesNewColumns() throws Exception {
    createTable("interactive", "id INT", "id", 2);
    var input = new PipedOutputStream();
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void flush() {
            toString(StandardCharsets.UTF_8).lines().forEach(lines::add);
            reset();
          }
        };
    var streams = new StandardStreams(new PipedInputStream(input), output, System.err, false);
    var exitCode =
        CompletableFuture.supplyAsync(
            () -> Main.run(streams, "write", "interactive", "--server", cluster.getServers()),
            task -> Thread.ofPlatform().daemon().start(task));
    for (String row : List.of("{`id`:1}", "{`id`:1,`note`:`x`}")) {
      input.write(quote("{`op`:`upsert`,`row`:" + row + "}\n").getBytes(StandardCharsets.UTF_8));
      input.flush();
      assertThat(lines.take()).contains("applied");
      run(
              "",
              "table",
              "add-column",
              "interactive",
              row.contains("note") ? "other INT" : "note STRING")
          .expectExitCode(0);
    }
    input.close();
    assertThat(exitCode.get()).isZero();
  }

  @Test
  void pipelinedIncrementsOfOneKeyApplyInInputOrder() {
    createTable("pipelined", "id INT, n BIGINT", "id", 4);
    int count = 100_000;
    CliRun results =
        run(
                quote("{`op`:`update`,`key`:{`id`:1},`add`:{`n`:1}}\n").repeat(count),
                "write",
                "pipelined")
            .expectExitCode(0);
    assertThat(
            results
                .getField("offset")
                .equals(IntStream.range(0, count).mapToObj(String::valueOf).toList()))
        .isTrue();
    assertThat(run("", "scan", "pipelined").getField("n")).containsExactly(String.valueOf(count));
  }

  @Test
  void malformedFramesCloseOnlyTheirConnections() throws Exception {
    createTable("frames", "id INT", "id", 2);
    try (var environment = NettyEnvironment.forClient(TransportConfig.DEFAULT)) {
      EventLoop loop = environment.newEventLoop("test");
      for (int endpoint : List.of(Network.CONTROL_ENDPOINT, 0, 1, Network.FIRST_CLIENT_ENDPOINT)) {
        for (byte[] frame :
            List.of(
                new byte[] {127},
                new byte[] {FrameType.WRITE, 1, 2},
                new byte[] {FrameType.LOOKUP, 9, 9, 9},
                new byte[] {FrameType.RPC_REQUEST, 1, 100})) {
          var closeCause = new CompletableFuture<Throwable>();
          var listener =
              new ConnectionListener() {
                @Override
                public void onFrame(Connection connection, byte[] response) {}

                @Override
                public void onClose(Connection connection, Throwable cause) {
                  closeCause.complete(cause);
                }
              };
          loop.execute(
              () ->
                  environment
                      .getNetwork()
                      .connect(loop, cluster.getNode(1).getAddress(), endpoint, listener)
                      .send(frame, 0, frame.length));
          assertThat(closeCause.get()).hasMessageStartingWith("malformed frame: ");
        }
      }
    }
    assertThat(cluster.getNode(1).isRunning()).isTrue();
    write("frames", "{`op`:`upsert`,`row`:{`id`:1}}").expectExitCode(0);
  }

  @Test
  void unreachableClusterExitsWithOne() {
    assertThat(
            CliRun.run("", "table", "list", "--server", "127.0.0.1:" + Ports.allocatePort())
                .expectExitCode(1)
                .err())
        .contains("cannot connect");
  }

  private static void checkRoundTrip(String table, List<String> rows, List<String> keys) {
    write(
            table,
            rows.stream().map(row -> "{`op`:`upsert`,`row`:" + row + "}").toArray(String[]::new))
        .expectExitCode(0);
    List<JsonNode> expected = rows.stream().map(DataCommandsIT::parse).toList();
    assertThat(run(quote(String.join("\n", keys)), "get", table).getLines())
        .extracting(line -> line.get("row"))
        .isEqualTo(expected);
    Runnable checkViews =
        () -> {
          assertThat(run("", "changes", table).getLines())
              .extracting(line -> line.get("after"))
              .containsExactlyInAnyOrderElementsOf(expected);
          assertThat(run("", "scan", table).getLines())
              .containsExactlyInAnyOrderElementsOf(expected);
        };
    checkViews.run();
    Polling.waitUntil(
        "the hot log to be deleted",
        Duration.ofSeconds(60),
        () -> {
          CliRun buckets = run("", "table", "buckets", table);
          return buckets.getField("hot_start_offset").equals(buckets.getField("end_offset"));
        });
    checkViews.run();
  }

  private static void createTable(String name, String columns, String primaryKey, int bucketCount) {
    run(
            "",
            "table",
            "create",
            name,
            "--columns",
            columns,
            "--primary-key",
            primaryKey,
            "--buckets",
            String.valueOf(bucketCount))
        .expectExitCode(0);
  }

  private static CliRun write(String table, String... operations) {
    return run(quote(String.join("\n", operations)), "write", table);
  }

  @CanIgnoreReturnValue
  private static CliRun run(String input, String... args) {
    return CliRun.run(
        input,
        Stream.concat(Stream.of(args), Stream.of("--server", cluster.getServers()))
            .toArray(String[]::new));
  }

  private static String quote(String json) {
    return json.replace('`', '"');
  }

  private static JsonNode parse(String json) {
    return CliRun.parseJson(quote(json));
  }
}
