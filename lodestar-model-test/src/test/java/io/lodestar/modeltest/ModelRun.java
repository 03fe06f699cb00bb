package io.lodestar.modeltest;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.modeltest.generator.RandomChoices.drawChance;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.modeltest.generator.RandomChoices;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.harness.RegionalSettings;
import io.lodestar.modeltest.write.BasketChecks;
import io.lodestar.modeltest.write.StalledCommitChecks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowingConsumer;

/**
 * Takes the tables of several seeds through all phases on one cluster. A seed determines its table,
 * writes, queries, time zones and locales, whichever other seeds run with it. Only the timestamps
 * of changes, and hence the offsets that a time resolves to, differ between runs.
 */
final class ModelRun {
  /** The seeds with the same quotient have the same time zones and locales, and can share a run. */
  static final int GROUP_SIZE = 48;

  /**
   * Readers wait for Spark, which answers one query at a time. Each needs up to three Flink slots.
   */
  private static final int READER_THREAD_COUNT = 8;

  private static final Duration STEP_TIMEOUT = ModelCluster.TIMEOUT.multipliedBy(3);

  private final ModelCluster cluster;
  private final List<Long> seeds;
  private final Map<Long, RandomTable> tables = new ConcurrentSkipListMap<>();
  private final Queue<SeedFailure> failures = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("model-test-", 0).factory());
  private Phase phase = Phase.HOT;

  private ModelRun(ModelCluster cluster, List<Long> seeds) {
    this.cluster = cluster;
    this.seeds = seeds;
  }

  /** Runs {@code seeds}, which must be of one group, and returns all failures. */
  static List<SeedFailure> runSeeds(
      Path directory, List<Long> seeds, boolean usesPython, boolean stallsCommits)
      throws Exception {
    checkState(
        seeds.stream().map(ModelRun::getGroup).distinct().count() == 1,
        "seeds %s are not of one group",
        seeds);
    RegionalSettings originalSettings = RegionalSettings.getCurrent();
    try (var cluster =
            new ModelCluster(
                directory,
                Phase.HOT.getServerSettings(),
                getServerRegion(seeds.getFirst(), Phase.HOT));
        var readers = new ReadSteps()) {
      readers.startEngines(cluster, usesPython);
      List<SeedFailure> failures = new ModelRun(cluster, seeds).runPhases(readers, stallsCommits);
      // Closing the engines can throw, which would hide these.
      failures.forEach(System.out::println);
      return failures;
    } finally {
      originalSettings.applyToThisJvm();
    }
  }

  static long getGroup(long seed) {
    return Math.floorDiv(seed, GROUP_SIZE);
  }

  private List<SeedFailure> runPhases(ReadSteps readers, boolean stallsCommits) {
    for (Phase nextPhase : Phase.values()) {
      var stopwatch = Stopwatch.createStarted();
      phase = nextPhase;
      getClientRegion(seeds.getFirst(), phase).applyToThisJvm();
      if (phase == Phase.HOT) {
        runConcurrently(
            seeds,
            seeds.size(),
            seed ->
                runStep(
                    seed,
                    "create",
                    random -> tables.put(seed, RandomTable.create(cluster, seed, random))));
      } else {
        cluster.restartNodes(phase.getServerSettings(), getServerRegion(seeds.getFirst(), phase));
      }

      // Preparing is mostly waiting, so all tables do it at once.
      runConcurrently(tables.keySet(), seeds.size(), this::prepareTable);

      RegionalSettings region = getClientRegion(seeds.getFirst(), phase);
      if (region.hasAsciiDigits()) {
        runReadSteps(Iterables.concat(readers.getGeneralSteps(), readers.getFlinkSteps()));
      } else {
        runReadSteps(readers.getGeneralSteps());
        // Flink formats memory sizes with the locale's digits, and then cannot parse them.
        region.withAsciiDigits().applyToThisJvm();
        runReadSteps(readers.getFlinkSteps());
      }
      runReadSteps(ReadSteps.FINAL_STEPS);
      if (phase == Phase.COMPACTED) {
        runStep(
            seeds.getFirst(),
            "cuts and restores of baskets",
            random -> BasketChecks.checkConservation(cluster, random));
      }
      System.err.println(
          "Seeds "
              + seeds.getFirst()
              + " to "
              + seeds.getLast()
              + ": "
              + phase
              + " took "
              + stopwatch
              + "; "
              + failures.size()
              + " failures so far");
    }
    if (stallsCommits) {
      tables.forEach(
          (seed, table) ->
              runStep(
                  seed,
                  "reads by time during stalled commits",
                  random -> StalledCommitChecks.checkReadsByTime(table, random)));
    }
    executor.shutdownNow();

    return List.copyOf(failures);
  }

  private void prepareTable(long seed) {
    boolean succeeded =
        runStep(
            seed,
            "write",
            random -> {
              RandomTable table = phase.prepareTable(tables.get(seed), random);
              tables.put(seed, table);
              if (drawChance(random, 0.3)) {
                // No change has this schema, and no reader has seen it.
                table.changeSchema(random);
              }
              if (drawChance(random, 0.2)) {
                tables.put(seed, table.renameTable(random));
              }
            });
    if (!succeeded) {
      // The model may no longer describe the table, so every read would fail too.
      tables.remove(seed);
    }
  }

  private void runReadSteps(Iterable<TableStep> steps) {
    runConcurrently(
        tables.keySet(),
        READER_THREAD_COUNT,
        seed ->
            steps.forEach(
                step ->
                    runStep(
                        seed, step.name(), random -> step.runChecks(tables.get(seed), random))));
  }

  /** Returns whether {@code action} succeeded in time, and otherwise records its failure. */
  @CanIgnoreReturnValue
  private boolean runStep(long seed, String stepName, ThrowingConsumer<Random> action) {

    Future<?> result =
        executor.submit(() -> action.accept(RandomChoices.createRandom(seed, phase + stepName)));
    try {
      result.get(STEP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);

      return true;
    } catch (ExecutionException | TimeoutException e) {
      result.cancel(true);
      String context =
          "clients in "
              + getClientRegion(seed, phase)
              + ", servers in "
              + getServerRegion(seed, phase)
              + ", table "
              + tables.get(seed);
      failures.add(
          new SeedFailure(
              seed, phase, stepName, context, Objects.requireNonNullElse(e.getCause(), e)));
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted in step " + stepName + " of seed " + seed, e);
    }
  }

  private static void runConcurrently(
      Collection<Long> seeds, int threadCount, Consumer<Long> action) {
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      List.copyOf(seeds).stream()
          .map(seed -> CompletableFuture.runAsync(() -> action.accept(seed), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static RegionalSettings getClientRegion(long seed, Phase phase) {
    return RegionalSettings.getTested(getGroup(seed) + phase.getIndex());
  }

  /** Advances faster with the group than the clients' settings do, so that all pairs occur. */
  private static RegionalSettings getServerRegion(long seed, Phase phase) {
    return RegionalSettings.getTested(2 * getGroup(seed) + phase.getIndex() + 3);
  }
}
