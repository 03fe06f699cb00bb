package io.lodestar.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessPlanTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 40", "1, 1", "1, 2", "2, 7", "2, 40", "2, 75", "20, 30"})
  void assignsEveryClientReaderAndKeyShareOnce(int verifierCount, int processCount) {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads/fleet.yaml"));
    file.setField("checks.verifiers", String.valueOf(verifierCount));
    Workload workload = file.toWorkload();
    List<ProcessPlan> plans =
        IntStream.range(0, processCount)
            .mapToObj(index -> ProcessPlan.createPlan(workload, true, index, processCount))
            .toList();

    assertThat(plans.getFirst().verifies()).isTrue();
    assertThat(plans.stream().mapToInt(ProcessPlan::clientCount).sum()).isEqualTo(60);
    assertThat(
            plans.stream()
                .mapToInt(plan -> plan.readers().size() + (plan.verifierIsReader() ? 1 : 0))
                .sum())
        .isEqualTo(40);
    assertThat(
            plans.stream().flatMap(plan -> plan.readers().stream()).map(ProcessPlan.Reader::name))
        .doesNotHaveDuplicates();
    assertThat(
            plans.stream()
                .filter(plan -> plan.clientCount() > 0)
                .map(ProcessPlan::clientProcessIndex))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, plans.getFirst().clientProcessCount()).boxed().toList());
  }
}
