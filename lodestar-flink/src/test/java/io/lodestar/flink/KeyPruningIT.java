package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.flink.source.EnumeratorState;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import io.lodestar.testkit.process.PruningTables;
import io.lodestar.testkit.process.PruningTables.KeyCase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A query of {@link PruningTables} fails if it reads a bucket that its filter excludes. */
@Timeout(600)
class KeyPruningIT {
  private static final String TIME_ZONE = "Asia/Kolkata";

  private static TestCluster cluster;

  private final TableEnvironment batch = createEnvironment("batch");
  private final TableEnvironment streaming = createEnvironment("streaming");

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    PruningTables.createTables(cluster.processes, cluster.client);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @FieldSource("io.lodestar.testkit.process.PruningTables#CASES")
  void readsOnlyTheBucketsOfItsKeys(KeyCase keyCase) throws Exception {
    List<String> literals =
        keyCase.selected().stream().map(key -> formatLiteral(keyCase.type(), key)).toList();
    // Flink itself finds no row with a list of two byte strings, whatever the source.
    if (keyCase.type().equals("BYTES")) {
      literals = literals.subList(0, 1);
    }
    String query =
        "SELECT v FROM %1$s WHERE k = %2$s UNION ALL SELECT 10 * v FROM %1$s WHERE k IN (%3$s)"
            .formatted(keyCase.table(), literals.get(0), String.join(", ", literals));

    assertThat(collectValues(batch, query, 9))
        .containsExactlyInAnyOrderElementsOf(List.of(1, 10, 20).subList(0, 1 + literals.size()));
  }

  @Test
  void readsAllBucketsIfOtherKeysCanMatch() {
    assertThatThrownBy(() -> collectValues(batch, "SELECT v FROM k_int WHERE k = -7 OR v = 2", 9))
        .hasStackTraceContaining("PAR1");
  }

  @Test
  void followsOnlyTheBucketsOfItsKeys() throws Exception {
    assertThat(collectValues(streaming, "SELECT v FROM k_int WHERE k IN (-7, 2147483647)", 2))
        .containsExactlyInAnyOrder(1, 2);
    LodestarSource source =
        LodestarSource.forChanges(
            cluster.getAddress().bindTable("k_int", "v"), StartupMode.EARLIEST);
    var state =
        source.withBucketKeys(Map.of("k", List.of(-7))).createEnumerator(null).snapshotState(1);
    var plannedState = new EnumeratorState(true, List.of(), state.keyDigest());
    var serializer = source.getEnumeratorCheckpointSerializer();
    EnumeratorState restored =
        serializer.deserialize(serializer.getVersion(), serializer.serialize(plannedState));

    assertThat(
            source
                .withBucketKeys(Map.of("k", List.of(-7L)))
                .restoreEnumerator(null, restored)
                .snapshotState(2))
        .isEqualTo(plannedState);
    assertThatThrownBy(() -> source.restoreEnumerator(null, restored))
        .hasMessageContaining("another filter on [k]");
    assertThat(
            source
                .withBucketKeys(Map.of("k", List.of(8)))
                .restoreEnumerator(null, serializer.deserialize(5, new byte[] {1, 0, 0, 0}))
                .snapshotState(2))
        .as("the state of all buckets, in format version 5")
        .isEqualTo(new EnumeratorState(true, List.of(), ""));
  }

  @Test
  void scansWithOtherFiltersStillShareOneSource() {
    assertThat(
            streaming.explainSql("SELECT * FROM k_int WHERE v = 1 UNION ALL SELECT * FROM k_int"))
        .contains("Reused");
  }

  private static String formatLiteral(String type, String key) {
    String quoted = "'" + key.replace("'", "''") + "'";
    return switch (type) {
      case "STRING", "UUID" -> quoted;
      case "BYTES" -> "x'" + HexFormat.of().formatHex(Base64.getDecoder().decode(key)) + "'";
      case "DECIMAL(30,2)" -> "CAST(" + quoted + " AS " + type + ")";
      case "DATE" -> "DATE " + quoted;
      case "FLOAT", "DOUBLE" -> "CAST(" + key + " AS " + type + ")";
      case "TIMESTAMP" ->
          "CAST('"
              + DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT)
                  .format(Instant.parse(key).atZone(ZoneId.of(TIME_ZONE)))
              + "' AS TIMESTAMP_LTZ(6))";
      default -> key;
    };
  }

  private static TableEnvironment createEnvironment(String mode) {
    return cluster.createEnvironment(
        Map.of("execution.runtime-mode", mode, "table.local-time-zone", TIME_ZONE));
  }

  private static List<Object> collectValues(
      TableEnvironment environment, String query, int maxRowCount) throws Exception {
    List<Object> values = new ArrayList<>();
    try (var rows = environment.executeSql(query).collect()) {
      while (values.size() < maxRowCount && rows.hasNext()) {
        values.add(rows.next().getField(0));
      }
    }
    return values;
  }
}
