package io.lodestar.bench.run;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.bench.load.ProcessAssignment;
import io.lodestar.bench.load.RunClock;
import io.lodestar.bench.load.Sample;
import io.lodestar.bench.load.Worker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Calls all workers of a run in parallel, and keeps the first error of each kind. Once a worker has
 * a checkpoint of its results, the run continues if it is lost.
 */
final class WorkerGroup implements AutoCloseable {
  private static final int MAX_ERROR_COUNT = 50;
  private static final int CLOCK_PROBE_COUNT = 20;

  private final List<Worker> workers;
  private final Consumer<String> progress;
  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** By their text without numbers, so that one repeated error cannot hide the later ones. */
  private final Map<String, String> errors = new LinkedHashMap<>();

  private final Map<Integer, Worker.Results> checkpoints = new ConcurrentHashMap<>();
  private final Set<Integer> lostIndexes = new ConcurrentSkipListSet<>();

  WorkerGroup(List<Worker> workers, Consumer<String> progress) {
    this.workers = workers;
    this.progress = progress;
  }

  int getWorkerCount() {
    return workers.size();
  }

  /** Gives each worker its assignment, built from its index and its zero of {@code clock}. */
  void prepareWorkers(RunClock clock, BiFunction<Integer, Long, ProcessAssignment> assign) {
    callAll(
        index -> {
          Worker worker = workers.get(index);
          worker.prepareRun(assign.apply(index, estimateOriginNanos(worker, clock)));
          return true;
        });
  }

  /** Assumes that the fastest of several round trips took equally long in each direction. */
  private static long estimateOriginNanos(Worker worker, RunClock clock) {
    long fastestNanos = Long.MAX_VALUE;
    long originNanos = 0;
    for (int i = 0; i < CLOCK_PROBE_COUNT; i++) {
      long sentNanos = clock.getNanos();
      long workerNanos = worker.getNanoTime();
      long roundTripNanos = clock.getNanos() - sentNanos;
      if (roundTripNanos < fastestNanos) {
        fastestNanos = roundTripNanos;
        originNanos = workerNanos - sentNanos - roundTripNanos / 2;
      }
    }
    return originNanos;
  }

  void startPhase(Consumer<Worker> start) {
    callAll(
        index -> {
          start.accept(workers.get(index));
          return true;
        });
  }

  /** Returns a sample of each worker, or throws {@link IllegalStateException} if one has failed. */
  List<Sample> takeSamples() {
    return callAll(
        index -> {
          Sample sample = workers.get(index).takeSample();
          sample.errors().forEach(this::addError);
          checkState(sample.failure() == null, "process %s: %s", index, sample.failure());
          return sample;
        });
  }

  /** Saves the results so far of the workers that {@code indexFilter} accepts. */
  void takeCheckpoints(IntPredicate indexFilter) {
    callAll(
        index -> {
          if (workers.size() > 1 && indexFilter.test(index)) {
            checkpoints.put(index, workers.get(index).getResults());
          }
          return true;
        });
  }

  /** Returns the results of the workers that are not lost. */
  List<Worker.Results> getResults() {
    return callAll(index -> workers.get(index).getResults());
  }

  /** Returns the last checkpoint of each lost worker. */
  List<Worker.Results> getLostResults() {
    return lostIndexes.stream().map(index -> requireNonNull(checkpoints.get(index))).toList();
  }

  synchronized List<String> getErrors() {
    return List.copyOf(errors.values());
  }

  private synchronized void addError(String error) {
    if (errors.size() < MAX_ERROR_COUNT
        && errors.putIfAbsent(error.replaceAll("[0-9]+", ""), error) == null) {
      progress.accept("error: " + error);
    }
  }

  private <T> Optional<T> callUnlessLost(int index, IntFunction<T> call) {
    try {
      return lostIndexes.contains(index) ? Optional.empty() : Optional.of(call.apply(index));
    } catch (WorkerLostException e) {
      if (!checkpoints.containsKey(index)) {
        throw e;
      }
      lostIndexes.add(index);
      addError(e.getMessage() + "; continuing without it");
      return Optional.empty();
    }
  }

  @CanIgnoreReturnValue
  private <T> List<T> callAll(IntFunction<T> call) {
    List<CompletableFuture<Optional<T>>> futures =
        IntStream.range(0, workers.size())
            .mapToObj(
                index -> CompletableFuture.supplyAsync(() -> callUnlessLost(index, call), executor))
            .toList();
    try {
      CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return futures.stream().map(CompletableFuture::join).flatMap(Optional::stream).toList();
  }

  @Override
  public void close() {
    try {
      startPhase(Worker::close);
    } catch (IllegalStateException e) {
      progress.accept("error: " + e.getMessage());
    } finally {
      executor.close();
    }
  }
}
