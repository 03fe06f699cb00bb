package io.lodestar.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.lodestar.bench.check.BucketSlice;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessPlanTest {
  @Test
  void spareProcessesKeepClientsAwayFromColdReaders() {
    Workload workload = WorkloadFile.readFile(Path.of("../workloads/fleet.yaml")).toWorkload();
    for (int index = 0; index < 64; index++) {
      ProcessPlan plan = ProcessPlan.createPlan(workload, true, index, 64);
      boolean readsHistory =
          plan.readers().stream()
              .anyMatch(reader -> reader.group().start() == Workload.Start.HISTORY);
      assertThat(plan.clientCount()).isEqualTo(readsHistory ? 0 : 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 40", "1, 1", "1, 2", "2, 7", "2, 40", "2, 75", "20, 30"})
  void assignsEveryClientReaderAndKeyShareOnce(int verifierCount, int processCount) {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads/fleet.yaml"));
    file.setField("checks.verifiers", String.valueOf(verifierCount));
    file.setField("readers.0.parts", "2");
    Workload workload = file.toWorkload();
    List<ProcessPlan> plans =
        IntStream.range(0, processCount)
            .mapToObj(index -> ProcessPlan.createPlan(workload, true, index, processCount))
            .toList();

    assertThat(plans.getFirst().checksHistory(0)).isTrue();
    assertThat(plans.stream().mapToInt(ProcessPlan::clientCount).sum()).isEqualTo(60);
    Map<String, List<Integer>> bucketsByReader = new TreeMap<>();
    BiConsumer<String, BucketSlice> addSlice =
        (name, slice) ->
            bucketsByReader
                .computeIfAbsent(name, _ -> new ArrayList<>())
                .addAll(Ints.asList(slice.listBuckets(100)));
    for (ProcessPlan plan : plans) {
      plan.readers().forEach(reader -> addSlice.accept(reader.name(), reader.buckets()));
      if (plan.verifierIsReader()) {
        addSlice.accept(plan.verifierName(), plan.verifiedBuckets());
      }
    }
    assertThat(bucketsByReader.values())
        .hasSize(40)
        .allSatisfy(buckets -> assertThat(buckets).hasSize(100).doesNotHaveDuplicates());
    assertThat(
            plans.stream()
                .filter(plan -> plan.clientCount() > 0)
                .map(ProcessPlan::clientProcessIndex))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, plans.getFirst().clientProcessCount()).boxed().toList());
  }
}
