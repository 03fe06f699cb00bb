package io.lodestar.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.workload.Workload.ReaderGroup;
import java.nio.file.Path;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
  private static final Offset<Double> EPSILON = Offset.offset(1e-9);

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk", "fleet", "faults"})
  void profileHasReferenceShape(String name) {
    Workload workload = readProfile(name).toWorkload();

    assertThat(workload.getLookupRate()).isCloseTo(workload.writes().rate() / 5, EPSILON);
    assertThat(workload.readers().stream().mapToInt(ReaderGroup::count).sum()).isEqualTo(40);
    assertThat(workload.tables().stream().mapToInt(t -> t.buckets() * t.replicas()).sum())
        .isEqualTo(200 * workload.cluster().nodes());
    assertThat(workload.getShare(workload.tables().get(0))).isCloseTo(0.9, EPSILON);
    assertThat(workload.tables().get(1).getInsertShare()).isCloseTo(0.2, EPSILON);
    for (TableModel table : TableModel.createModels(workload, "")) {
      assertThat(table.getSpec().getAverageRowByteCount()).isEqualTo(200);
      assertThat(table.getAllColumns()).hasSize(12);
      assertThat(table.getProjection("d")).hasSize(4);
    }
  }

  @Test
  void lookupsProfileInheritsTableAndTakesRateForLookups() {
    WorkloadFile file = readProfile("lookups");
    file.setRate(1000);

    Workload workload = file.toWorkload();

    assertThat(workload.writes().isEnabled()).isFalse();
    assertThat(workload.getLookupRate()).isEqualTo(1000);
    assertThat(workload.tables().getFirst().getAverageRowByteCount()).isEqualTo(133);
  }

  @Test
  void scalesTablesInProportionAndRoundTrips() {
    WorkloadFile file = readProfile("memory");
    file.scaleTables("keys", 1000);
    file.setServerSetting("tiering.interval", "1s");

    Workload workload = WorkloadFile.parseText(file.toTree().toString()).toWorkload();

    assertThat(workload).isEqualTo(file.toWorkload());
    assertThat(workload.tables()).extracting(WorkloadTable::keys).containsExactly(900L, 100L);
    assertThat(workload.cluster().settings()).containsEntry("tiering.interval", "1s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          duration                    | soon            | duration: expected a duration
          clients.cuont               | 3               | no field clients.cuont
          clients                     | {cuont: 3}      | cuont: unknown field
          clients.count               | 0               | clients: count=0 must be at least 1
          tables.1.columns.3          | {name: x}       | tables.1.columns.3.type: the field is required
          tables.0.operations.1.set   | [prize]         | no value column named prize
          tables.0.columns.1.max      | 2               | sku of type STRING cannot hold
          readers.2.projection        | z               | no projection named z
          faults                      | [{at: 1h, action: kill}] | lasts beyond duration
          """)
  void invalidFieldIsNamed(String path, String value, String expectedMessage) {
    WorkloadFile file = readProfile("memory");

    assertThatThrownBy(
            () -> {
              file.setField(path, value);
              TableModel.createModels(file.toWorkload(), "");
            })
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static WorkloadFile readProfile(String name) {
    return WorkloadFile.readFile(Path.of("../workloads", name + ".yaml"));
  }
}
