package io.lodestar.testkit.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Admin;
import io.lodestar.client.Assignment;
import io.lodestar.client.Guard;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.testkit.TimedKeys;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients and nodes that have not learned of a drop, a renaming or a widening yet. */
class AlterColumnsScenarioTest {
  private static final Row KEY = Row.of("id", 1);

  private final SchemaScenario scenario =
      new SchemaScenario(
          1, 3, Map.of(), "id INT, a STRING, b STRING, count INT, ratio FLOAT, note STRING", 1);
  private final Table outdated = scenario.openSeparately();
  private final TimedKeys keys = new TimedKeys(scenario.simulation::getTrueTimeMicros);

  @Test
  void writeFollowsSwappedNames() {
    write(KEY.withValue("a", "first").withValue("b", "second"));
    scenario.alterColumns("_rename a=b b=a");

    scenario.await(outdated.writeAsync(Write.update(KEY, Assignment.setValue("a", "third"))));

    assertThat(scenario.lookUp(1).toMap()).containsEntry("a", "third").containsEntry("b", "first");
  }

  @Test
  void writeReachesColumnThatReusesDroppedName() {
    write(KEY.withValue("note", "old"));
    scenario.alterColumns("_drop note, note STRING");
    assertThat(scenario.lookUp(1).getValue("note")).isNull();

    write(KEY.withValue("note", "new"));

    assertThat(scenario.lookUp(1).getValue("note")).isEqualTo("new");
  }

  @Test
  void onlyWritesThatUseDroppedColumnFail() {
    scenario.alterColumns("_drop note");

    var withNote = outdated.writeAsync(Write.upsert(KEY.withValue("note", "lost")));
    var guarded = outdated.writeAsync(Write.upsert(KEY).withGuard(Guard.parse("note IS NULL")));
    var withoutNote = outdated.writeAsync(Write.upsert(KEY.withValue("a", "kept")));

    assertThatThrownBy(() -> scenario.await(withNote))
        .hasStackTraceContaining("column 'note' was dropped");
    assertThatThrownBy(() -> scenario.await(guarded))
        .hasStackTraceContaining("column 'note' was dropped");
    assertThat(scenario.await(withoutNote)).isEqualTo(new WriteResult.Applied(0, 0));
  }

  @Test
  void outdatedClientNeitherRoundsNorMisjudgesWidenedValues() {
    scenario.alterColumns("_widen count BIGINT, _widen ratio DOUBLE");
    scenario.await(scenario.table.writeAsync(Write.upsert(KEY.withValue("count", 6_000_000_000L))));

    var guarded =
        outdated.writeAsync(
            Write.delete(KEY).withGuard(Guard.parse("count > 5000000000 AND count < 5500000000")));
    var update = outdated.writeAsync(Write.update(KEY, Assignment.setValue("ratio", 0.1)));

    assertThat(scenario.await(guarded).isApplied()).isFalse();
    scenario.await(update);
    assertThat(scenario.lookUp(1).getValue("ratio")).isEqualTo(0.1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_widen count BIGINT, _widen ratio DOUBLE",
        "_rename a=b b=a",
        "_rename a=c, _rename id=key",
        "_drop a",
        "_drop a, a STRING, _widen count BIGINT, _rename count=total"
      })
  void repetitionAcrossChangeGetsOriginalResult(String changes) {
    List<Write> writes =
        List.of(
            Write.upsert(KEY.withValue("a", "x").withValue("b", "y").withValue("ratio", 0.1)),
            Write.update(KEY, Assignment.addValue("count", 2), Assignment.setValue("a", "z"))
                .withGuard(Guard.parse("b = 'y'")));
    for (Write write : writes) {
      scenario.await(outdated.writeAsync(write, keys.getKey("write" + writes.indexOf(write))));
    }
    scenario.alterColumns(changes);

    for (Table repeater : List.of(outdated, scenario.openSeparately())) {
      for (int index = 0; index < writes.size(); index++) {
        assertThat(
                scenario.await(
                    repeater.writeAsync(writes.get(index), keys.getKey("write" + index))))
            .isEqualTo(new WriteResult.Applied(0, index));
      }
    }
  }

  @Test
  void newKeyWithFormerNameIsRejectedAndStaysUnused() {
    scenario.alterColumns("_rename a=c");

    assertThatThrownBy(
            () ->
                scenario.await(
                    scenario.table.writeAsync(
                        Write.upsert(KEY.withValue("a", "x")), keys.getKey("new"))))
        .hasStackTraceContaining("unknown column 'a'");

    assertThat(
            scenario.await(
                scenario.table.writeAsync(
                    Write.upsert(KEY.withValue("c", "x")), keys.getKey("new"))))
        .isEqualTo(new WriteResult.Applied(0, 0));
  }

  @Test
  void readerOfDroppedColumnFailsAndOthersContinue() {
    ChangeStream all = openStream(StreamOptions.DEFAULT);
    ChangeStream other = openStream(StreamOptions.DEFAULT.withColumns(List.of("a")));
    ChangeStream dropped = openStream(StreamOptions.DEFAULT.withColumns(List.of("note")));
    scenario.alterColumns("_drop note");

    write(KEY.withValue("a", "x"));

    assertThat(scenario.awaitChange(all).after().getColumnNames())
        .containsExactly("id", "a", "b", "count", "ratio");
    assertThat(scenario.awaitChange(other).after()).isEqualTo(Row.of("a", "x"));
    assertThatThrownBy(() -> scenario.awaitChange(dropped))
        .hasMessageContaining("'note', which the stream reads, was dropped");
  }

  @Test
  void readerWithFixedSchemaFailsOnlyAtValueThatDoesNotFit() {
    ChangeStream fixed =
        openStream(
            StreamOptions.DEFAULT
                .withFixedSchema(outdated.getSchema())
                .withColumns(List.of("count")));
    scenario.alterColumns("_widen count BIGINT, _rename count=total");

    scenario.table.writeAsync(Write.upsert(KEY.withValue("total", -7)));
    scenario.table.writeAsync(Write.upsert(KEY.withValue("total", 1L << 40)));

    assertThat(scenario.awaitChange(fixed).after()).isEqualTo(Row.of("count", -7));
    assertThatThrownBy(() -> scenario.awaitChange(fixed))
        .hasMessageContaining("'count' was widened to BIGINT");
  }

  @Test
  void readerWithFixedSchemaReadsFilesOfLaterVersion() {
    StreamOptions options =
        StreamOptions.DEFAULT
            .withFixedSchema(outdated.getSchema())
            .withColumns(List.of("a", "count", "ratio"))
            .withPreferHistory(true);
    Row row = Row.of("a", "first").withValue("count", -7).withValue("ratio", 0.1f);
    write(row.withValue("id", 1));
    scenario.alterColumns("_widen count BIGINT, _widen ratio DOUBLE, _rename a=b b=a, _drop note");
    scenario.await(scenario.table.writeAsync(Write.update(KEY, Assignment.addValue("count", 1))));
    // A restore tiers its source's changes.
    scenario.await(scenario.admin.restoreTableAsync("copy", scenario.getName(), null, 0));

    assertThat(scenario.readChanges(outdated, options))
        .map(Change::after)
        .containsExactly(row, row.withValue("count", -6));
  }

  @Test
  void changeDuringControllerRestartNeedsTheCurrentSchema() {
    Lodestar client = scenario.startClient();
    scenario.await(client.openTableAsync(scenario.getName()));
    Admin uninformed = client.getAdmin();
    scenario.alterColumns("_widen count BIGINT");
    IntStream.rangeClosed(1, 3).forEach(nodeId -> scenario.cluster.getNode(nodeId).kill());
    var refused = uninformed.alterColumnsAsync(scenario.getName(), SchemaChange.parse("_drop a"));
    var accepted =
        scenario.admin.alterColumnsAsync(scenario.getName(), SchemaChange.parse("_drop b"));
    scenario.simulation.runFor(Duration.ofSeconds(1));
    IntStream.rangeClosed(1, 3).forEach(nodeId -> scenario.cluster.getNode(nodeId).start());

    assertThatThrownBy(() -> scenario.await(refused)).hasMessageContaining("another call");
    assertThat(scenario.await(accepted).schema().getColumns())
        .map(Column::name)
        .contains("a")
        .doesNotContain("b");
  }

  @Test
  void changeIsNotConfirmedWhileBucketHasNotLoggedIt() {
    Lodestar hurried = scenario.cluster.startClient(Duration.ofSeconds(10)).client();
    TableInfo single =
        scenario.await(
            scenario.admin.createTableAsync(
                TableSpec.of("single", outdated.getSchema())
                    .withBucketCount(1)
                    .withReplicaCount(1)));
    scenario.cluster.awaitHealthy();
    scenario.cluster.partitionFromNodes(
        scenario.cluster.findLeader(single.getGroupId(0)).orElseThrow());
    scenario.simulation.runFor(Duration.ofSeconds(5));

    var swap =
        hurried.getAdmin().alterColumnsAsync("single", SchemaChange.parse("_rename a=b b=a"));

    assertThatThrownBy(() -> scenario.await(swap))
        .hasStackTraceContaining("was altered, but a bucket may still accept writes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "_drop id|key column 'id' cannot be dropped",
        "_drop missing|unknown column 'missing'",
        "_widen id BIGINT|key column 'id' cannot be widened",
        "_widen count DOUBLE|cannot be widened from INT to DOUBLE",
        "_rename a=B|column 'B' is defined twice",
        "_rename a=id id=a|a name cannot pass to or from a key column"
      })
  void impossibleChangeIsRefusedAndChangesNothing(String change, String message) {
    assertThatThrownBy(() -> scenario.alterColumns(change)).hasStackTraceContaining(message);

    assertThat(scenario.openSeparately().getSchema()).isEqualTo(outdated.getSchema());
  }

  private void write(Row row) {
    scenario.await(outdated.writeAsync(Write.upsert(row)));
  }

  private ChangeStream openStream(StreamOptions options) {
    return scenario.await(outdated.openStreamAsync(options));
  }
}
