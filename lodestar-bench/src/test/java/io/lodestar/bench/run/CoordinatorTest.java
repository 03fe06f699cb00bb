package io.lodestar.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import io.lodestar.bench.load.LocalWorker;
import io.lodestar.bench.load.Worker;
import io.lodestar.bench.run.ModelStore.Defect;
import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.workload.WorkloadFile;
import io.lodestar.core.runtime.Address;
import io.lodestar.launcher.Ports;
import java.io.EOFException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a small version of the reference workload against {@link ModelStore}. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class CoordinatorTest {
  private static final Map<Defect, Future<JsonNode>> DEFECT_REPORTS = new EnumMap<>(Defect.class);

  /** A run mostly waits for its schedule, so several share the time. */
  @BeforeAll
  static void runWithEachDefect() {
    try (ExecutorService executor = Executors.newFixedThreadPool(7)) {
      for (Defect defect : Defect.values()) {
        var store = new ModelStore(defect, defect == Defect.DUPLICATE_UNKNOWN_WRITE);
        DEFECT_REPORTS.put(defect, executor.submit(() -> runLocally(createWorkload(), store)));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Defect.class)
  void reportsDefectAsViolationOfItsPromise(Defect defect) throws Exception {
    JsonNode report = DEFECT_REPORTS.get(defect).get();

    assertThat(report.path("violation_counts").path(defect.promise.name()).asLong())
        .as(report.path("violations") + " " + report.path("failure"))
        .isPositive();
    assertThat(report.path("limits_met").asBoolean()).isFalse();
    assertThat(report.path("writes_per_second_per_core").asLong()).isZero();
  }

  @Test
  void acceptsCorrectStoreAndDropsItsTables() throws Exception {
    var store = new ModelStore();

    JsonNode report = runLocally(createWorkload(), store);

    assertCorrect(report);
    assertThat(report.path("failed_request_count").asLong()).isZero();
    assertThat(report.path("history_query_count").asLong()).isEqualTo(1);
    assertThat(report.path("delivery_p99_ms").asDouble()).isPositive();
    assertThat(report.path("delivery_p99_ms_by_reader")).hasSize(3);
    assertThat(report.path("counts").path("condition_failed_writes").asLong()).isPositive();
    assertThat(store.getTableNames()).isEmpty();
  }

  @Test
  void acceptsUnknownOutcomesButCountsThemAsFailures() throws Exception {
    JsonNode report = runLocally(createWorkload(), new ModelStore(null, true));

    assertCorrect(report);
    assertThat(report.path("missed_limits").toString()).contains("failed requests");
    assertThat(report.path("limits_met").asBoolean()).isFalse();
  }

  @Test
  void verifiesStreamAfterRunWithoutReaders() throws Exception {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads/write-only.yaml"));
    shrinkWorkload(file);

    JsonNode report = runLocally(file, new ModelStore(Defect.LOST_WRITE, false));

    assertThat(report.path("live_changes_per_second").asLong()).isZero();
    assertThat(report.path("violation_counts").path("P1").asLong()).isPositive();
  }

  @Test
  void countsEachTransactionOnceAndChecksAllItsWrites() throws Exception {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads/checkout-hot.yaml"));
    shrinkWorkload(file);
    file.setRate(200);

    JsonNode report = runLocally(file, new ModelStore());

    assertCorrect(report);
    assertThat(report.path("live_changes_per_second").asLong())
        .isGreaterThan(8 * report.path("writes_per_second").asLong());
    for (Defect defect : List.of(Defect.LOST_WRITE, Defect.DOUBLE_INCREMENT)) {
      JsonNode counts = runLocally(file, new ModelStore(defect, false)).path("violation_counts");
      assertThat(counts.path(defect.promise.name()).asLong()).isPositive();
    }
  }

  @Test
  void sendsBurstToTableWithHighestBurstWeight() throws Exception {
    WorkloadFile file = createWorkload();
    file.setField("burst", "{every: 1s, duration: 1s, factor: 1}");
    file.setField("tables.0.operations", "[{type: upsert}]");
    file.setField(
        "tables.1.operations",
        "[{type: update, set: [status], require: {column: item_count, at_least: 100}}]");
    file.setField("tables.1.burst_weight", "9000");

    JsonNode report = runLocally(file, new ModelStore());

    assertCorrect(report);
    assertThat(report.path("counts").path("condition_failed_writes").asLong())
        .isGreaterThan(10 * report.path("counts").path("applied_writes").asLong());
  }

  @Test
  void liveReadersReceiveNoPreloadedChange() throws Exception {
    WorkloadFile file = createWorkload();
    file.setField("writes.rate", "0");
    file.setField("lookups", "{rate: 100}");
    file.setField("readers", "[{count: 1}]");
    file.setField("checks.enabled", "false");

    JsonNode report = runLocally(file, new ModelStore());

    assertCorrect(report);
    assertThat(report.path("counts").path("live_changes").asLong(-1)).isZero();
  }

  @Test
  void runsRateStepsBetweenTwoComparisons() throws Exception {
    JsonNode report = runWithRemoteWorkers(createWorkloadWithSteps(), new ModelStore());

    assertCorrect(report);
    assertThat(report.path("steps").findValuesAsText("rate")).containsExactly("1000", "6000");
    assertThat(report.path("phases").findValuesAsText("name"))
        .containsSubsequence("measurement", "comparison", "step_1000", "step_6000", "comparison");
  }

  @Test
  void endsRateStepsAfterFailedRequest() throws Exception {
    JsonNode report = runLocally(createWorkloadWithSteps(), new ModelStore(null, true));

    assertCorrect(report);
    assertThat(report.path("steps")).hasSize(1);
  }

  @Test
  void findsWriteThatIsLostInRateStep() throws Exception {
    var store = new ModelStore(Defect.LOST_WRITE, false);

    JsonNode report =
        runWorkers(createWorkloadWithSteps(), store, List.of(new LocalWorker(store)), "step of");

    assertThat(report.path("steps")).isNotEmpty();
    assertThat(report.path("violations").toString()).contains("not the acknowledged writes");
  }

  @Test
  void reportsSaturatedGenerator() throws Exception {
    WorkloadFile file = createWorkload();
    file.setField("limits.dispatch_lag_p99", "0");

    JsonNode report = runLocally(file, new ModelStore());

    assertThat(report.path("generator_saturated").asBoolean()).isTrue();
    assertThat(report.path("limits_met").asBoolean()).isFalse();
  }

  @Test
  void givesNoRatePerCoreWithoutChecks() throws Exception {
    WorkloadFile file = createWorkload();
    file.setField("checks.enabled", "false");

    JsonNode report = runLocally(file, new ModelStore());

    assertThat(report.path("writes_per_second").asLong()).isPositive();
    assertThat(report.path("writes_per_second_per_core").isNull()).isTrue();
  }

  @Test
  void mergesResultsOfSeveralProcesses() throws Exception {
    JsonNode report = runWithRemoteWorkers(createWorkload(), new ModelStore(null, true));

    assertCorrect(report);
    assertThat(report.path("process_count").asInt()).isEqualTo(4);
  }

  @Test
  void reconcilesWritesWithSplitVerifier() throws Exception {
    WorkloadFile file = createWorkload();
    file.setField("checks.verifiers", "2");
    file.setField("readers", "[{count: 2, parts: 3}, {projection: a}]");
    file.setField("checks.max_scanned_buckets", "2");
    JsonNode report = runWithRemoteWorkers(file, new ModelStore(null, true));

    assertCorrect(report);
    assertThat(report.path("writes_per_second").asDouble()).isPositive();
  }

  /** Process 1 is a verifier, and process 3 is not. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void comparesWritesAfterLossOfProcess(int lostIndex) throws Exception {
    JsonNode report = runWithLostWorker(new ModelStore(null, false), lostIndex);

    assertThat(report.path("failure").isNull()).as(report.path("failure").asText()).isTrue();
    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("unchecked_result_count").asLong()).isPositive();
    assertThat(report.path("compared_replica_count").asInt()).isPositive();
  }

  @Test
  void findsLostWriteAfterLossOfProcess() throws Exception {
    JsonNode report = runWithLostWorker(new ModelStore(Defect.LOST_WRITE, false), 3);

    assertThat(report.path("violations").toString()).contains("not the acknowledged writes");
  }

  @Test
  void splitVerifierFindsCorruptProjection() throws Exception {
    WorkloadFile file = createWorkload();
    file.setField("checks.verifiers", "2");
    JsonNode report = runWithRemoteWorkers(file, new ModelStore(Defect.CORRUPT_PROJECTION, false));

    assertThat(report.path("violations").toString()).contains("P3");
  }

  @Test
  void comparesReadersOfDifferentProcesses() throws Exception {
    JsonNode report =
        runWithRemoteWorkers(createWorkload(), new ModelStore(Defect.CORRUPT_PROJECTION, false));

    assertThat(report.path("violations").toString()).contains("another process");
  }

  @Test
  void loadsAdapterFromOutsideClassPath(@TempDir Path directory) throws Exception {
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(services.resolve(StoreAdapter.class.getName()), ModelStore.class.getName());
    ClassLoader originalLoader = Thread.currentThread().getContextClassLoader();
    try {
      assertThat(StoreAdapter.loadAdapter("model", List.of(directory)))
          .isInstanceOf(ModelStore.class);
      assertThatThrownBy(() -> StoreAdapter.loadAdapter("model", List.of()))
          .hasMessageContaining("unknown adapter 'model'");
    } finally {
      Thread.currentThread().setContextClassLoader(originalLoader);
    }
  }

  private static void assertCorrect(JsonNode report) {
    assertThat(report.path("failure").isNull()).as(report.path("failure").asText()).isTrue();
    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("unchecked_result_count").asLong()).isZero();
  }

  private static WorkloadFile createWorkload() {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads/memory.yaml"));
    shrinkWorkload(file);
    file.setField("readers", "[{count: 2}, {projection: a}, {start: history, speed: 5}]");
    return file;
  }

  private static WorkloadFile createWorkloadWithSteps() {
    WorkloadFile file = createWorkload();
    file.setField("steps", "{rates: [1000, 6000], duration: 1s, max_backlog: 2m}");
    return file;
  }

  private static void shrinkWorkload(WorkloadFile file) {
    file.setRate(3000);
    file.scaleTables("keys", 2000);
    file.scaleTables("buckets", 6);
    file.setField("warmup", "0");
    file.setField("duration", "2s");
    file.setField("clients.count", "3");
    file.setField("writes.batch_size", "10");
    file.setField("checks.timeout", "20s");
  }

  private static JsonNode runLocally(WorkloadFile file, ModelStore store)
      throws InterruptedException {
    return runWorkers(file, store, List.of(new LocalWorker(store)));
  }

  private static JsonNode runWithRemoteWorkers(WorkloadFile file, ModelStore store)
      throws Exception {
    var address = new Address("127.0.0.1", Ports.allocatePort());
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      for (int i = 0; i < 3; i++) {
        executor.submit(
            () -> {
              RemoteWorkers.serveCoordinator(address, new LocalWorker(store));
              return null;
            });
      }
      List<Worker> workers = new ArrayList<>(List.of(new LocalWorker(store)));
      workers.addAll(RemoteWorkers.acceptWorkers(address, 3));
      return runWorkers(file, store, workers);
    } finally {
      executor.shutdownNow();
    }
  }

  /** The worker is lost after its load, so its last checkpoint lacks some of its writes. */
  private static JsonNode runWithLostWorker(ModelStore store, int lostIndex)
      throws InterruptedException {
    WorkloadFile file = createWorkload();
    file.setField("checks.verifiers", "2");
    file.setField("clients.count", "4");
    file.setField("interval", "2s");
    List<Worker> workers =
        Stream.<Worker>generate(() -> new LocalWorker(store))
            .limit(4)
            .collect(Collectors.toCollection(ArrayList::new));
    Worker lost = workers.get(lostIndex);
    workers.set(
        lostIndex,
        Reflection.newProxy(
            Worker.class,
            (_, method, arguments) -> {
              if (method.getName().equals("startComparison")) {
                lost.close();
                throw new WorkerLostException("lost the process", new EOFException());
              }
              return method.invoke(lost, arguments);
            }));
    return runWorkers(file, store, workers);
  }

  private static JsonNode runWorkers(WorkloadFile file, ModelStore store, List<Worker> workers)
      throws InterruptedException {
    return runWorkers(file, store, workers, "preloaded at");
  }

  /** The store misbehaves from the first line of progress that starts with {@code defectPrefix}. */
  private static JsonNode runWorkers(
      WorkloadFile file, ModelStore store, List<Worker> workers, String defectPrefix)
      throws InterruptedException {
    Consumer<String> progress =
        line -> {
          if (line.startsWith(defectPrefix)) {
            store.markPreloaded();
          }
        };
    var servers = new Servers.External("model", 1, List.of());
    return new Coordinator(file, store, servers, workers, 42, progress).runWorkload().toJson();
  }
}
