package io.lodestar.testkit.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.schema.Schema;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Alters a table at random while clients write, a stream reads, nodes fail, and history is tiered
 * and compacted. {@code -DfirstSeed} and {@code -DseedCount} select other runs.
 */
class SchemaChangeSimulationTest {
  private static final int KEY_COUNT = 40;
  private static final int WRITER_COUNT = 3;
  private static final int ROUND_COUNT = 14;
  private static final int NODE_COUNT = 5;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "wal.retained-size", "0",
          "tiering.interval", "700ms",
          "history.compaction-interval", "2s",
          "history.base-interval", "3s",
          "history.base-min-changes", "1");

  private SchemaScenario scenario;
  private SplittableRandom random;
  private final List<Change> liveChanges = new ArrayList<>();
  private final Map<List<Long>, Long> acknowledgedWrites = new HashMap<>();
  private long writeCount;
  private int pendingCount;
  private int pendingLabelCount;
  private boolean isWriting = true;
  private boolean isCountWide;

  /** The name of the column with the labels, or null while it is being renamed. */
  private String labelName = "first";

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void viewsAgreeAndNoWriteFails(long seed) {
    scenario =
        new SchemaScenario(
            seed,
            NODE_COUNT,
            SETTINGS,
            "id INT, first STRING, count INT, second STRING, ratio FLOAT, price DECIMAL(8,2), spare INT, serial BIGINT",
            4);
    random = scenario.simulation.getRandom().split();
    ChangeStream stream =
        scenario.await(scenario.openSeparately().openStreamAsync(StreamOptions.DEFAULT));
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      submitWrites(scenario.openSeparately());
    }

    for (int round = 0; round < ROUND_COUNT; round++) {
      Runnable repair = injectFault();
      scenario.simulation.schedule(Duration.ofMillis(random.nextInt(4000)), repair);
      alterTable();
      if (random.nextInt(3) == 0) {
        int replicaCount = random.nextInt(3, NODE_COUNT + 1);
        scenario.await(scenario.admin.setReplicaCountAsync(scenario.getName(), replicaCount));
      }
      if (random.nextInt(3) == 0) {
        scenario.renameTable("items_" + round);
      }
      scenario.simulation.runFor(Duration.ofMillis(4000 + random.nextInt(1000)));
      scenario.awaitReplicas();
      Stream.generate(() -> stream.nextChange(Duration.ZERO))
          .takeWhile(Objects::nonNull)
          .forEach(liveChanges::add);
    }
    isWriting = false;
    scenario.cluster.pollUntil("all writes are answered", () -> pendingCount == 0);
    while (liveChanges.size() < writeCount) {
      liveChanges.add(scenario.awaitChange(stream));
    }

    verifyChanges(liveChanges);
    verifyTable(scenario.table);
    scenario.await(scenario.admin.restoreTableAsync("copy", scenario.getName(), null, 0));
    verifyTable(scenario.await(scenario.client.openTableAsync("copy")));
  }

  private Runnable injectFault() {
    SimulatedNode node = scenario.cluster.getNode(1 + random.nextInt(NODE_COUNT));
    switch (random.nextInt(4)) {
      case 0 -> node.kill();
      case 1 -> node.replaceDisk(new MemoryDisk());
      case 2 -> {
        scenario.cluster.partitionFromNodes(node);
        return scenario.simulation.getNetwork()::heal;
      }
      default -> node.cutPower(/* keepsWitness= */ true);
    }
    return node::start;
  }

  private void alterTable() {
    Schema schema = scenario.table.getSchema();
    int precision = schema.getType(schema.getColumnIndex("price")).precision();
    switch (random.nextInt(5)) {
      case 0 -> {
        if (!isCountWide) {
          scenario.alterColumns("_widen count BIGINT, _widen ratio DOUBLE");
          isCountWide = true;
        }
      }
      case 1, 2 -> {
        if (precision < 38) {
          scenario.alterColumns(
              "_widen price DECIMAL(%d,2)"
                  .formatted(Math.min(38, precision + random.nextInt(1, 9))));
        }
      }
      case 3 -> swapNames();
      default -> {
        scenario.await(
            scenario.table.writeAsync(
                Write.update(Row.of("id", -1), Assignment.setValue("spare", 1))));
        writeCount++;
        scenario.alterColumns("_drop spare, spare INT");
        assertThat(scenario.lookUp(-1).getValue("spare")).isNull();
      }
    }
  }

  /** A write that is concurrent with the swap may reach either column, so there is none. */
  private void swapNames() {
    String newName = labelName.equals("first") ? "second" : "first";
    labelName = null;
    scenario.cluster.pollUntil("no write has a label", () -> pendingLabelCount == 0);
    scenario.alterColumns("_rename first=second second=first");
    labelName = newName;
  }

  /** All values of a write follow from its serial number. */
  private void submitWrites(Table table) {
    if (!isWriting) {
      return;
    }
    long serial = ++writeCount;
    boolean hasLabel = labelName != null;
    List<Assignment> assignments =
        new ArrayList<>(
            List.of(
                Assignment.setValue("serial", serial),
                Assignment.addValue("count", getIncrement(serial)),
                Assignment.setValue("ratio", serial / 4f),
                Assignment.setValue("price", BigDecimal.valueOf(-serial, 2))));
    if (hasLabel) {
      assignments.add(Assignment.setValue(labelName, "label"));
      pendingLabelCount++;
    }
    pendingCount++;
    // The keys with higher ids are rarely written, so they keep the types of early versions.
    int id =
        random.nextInt(1 + random.nextInt(random.nextInt(50) == 0 ? 10 * KEY_COUNT : KEY_COUNT));
    table
        .writeAsync(Write.update(Row.of("id", id), assignments))
        .whenComplete(
            (result, failure) -> {
              pendingCount--;
              pendingLabelCount -= hasLabel ? 1 : 0;
              if (result instanceof WriteResult.Applied(int bucket, long offset)) {
                acknowledgedWrites.put(List.of((long) bucket, offset), serial);
              } else {
                scenario.simulation.fail("write " + serial + " failed", failure);
              }
            });
    scenario.simulation.schedule(Duration.ofMillis(random.nextInt(60)), () -> submitWrites(table));
  }

  private static long getIncrement(long serial) {
    return serial % 7 - 2;
  }

  private void verifyTable(Table table) {
    Map<Object, Row> rows = verifyChanges(scenario.readChanges(table, StreamOptions.DEFAULT));
    assertThat(
            verifyChanges(
                scenario.readChanges(table, StreamOptions.DEFAULT.withPreferHistory(true))))
        .isEqualTo(rows);
    rows.forEach(
        (id, row) -> {
          assertThat(scenario.await(table.lookupRowAsync(Row.of("id", id))).orElseThrow().row())
              .isEqualTo(row);
          assertThat(row.getValue(labelName.equals("first") ? "second" : "first")).isNull();
        });
    scenario.assertAuditPasses(table.getInfo());
  }

  /** Returns the last row of each key that the writers use. */
  private Map<Object, Row> verifyChanges(List<Change> changes) {
    assertThat(changes).hasSize((int) writeCount);
    Map<Object, Row> rows = new HashMap<>();
    for (Change change : changes) {
      Row after = change.after();
      if (after.getValue("id").equals(-1)) {
        continue;
      }
      long serial = acknowledgedWrites.get(List.of((long) change.bucket(), change.offset()));
      Row previous = rows.put(after.getValue("id"), after);
      long previousCount = previous == null ? 0 : ((Number) previous.getValue("count")).longValue();
      assertThat(listNumbers(after))
          .as("%s", change)
          .containsExactly(
              (double) serial,
              (double) (previousCount + getIncrement(serial)),
              serial / 4.0,
              -serial / 100.0);
      assertThat(listNumbers(change.before())).as("%s", change).isEqualTo(listNumbers(previous));
    }
    return rows;
  }

  private static List<Double> listNumbers(Row row) {
    return row == null
        ? List.of()
        : Stream.of("serial", "count", "ratio", "price")
            .map(name -> ((Number) row.getValue(name)).doubleValue())
            .toList();
  }
}
