package io.lodestar.testkit.simulation.fault;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import io.lodestar.testkit.simulation.fault.RandomRun.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The program behind {@code bin/simulate}: runs a range of seeds in parallel. */
public final class SimulateCommand {
  private static final String USAGE = "usage: bin/simulate FIRST_SEED [SEED_COUNT [THREAD_COUNT]]";
  private static final int PROGRESS_PERIOD = 1000;
  private static final int MAX_MESSAGE_LENGTH = 240;

  private final long seedCount;
  private final long startNanos = System.nanoTime();
  private Summary total = new Summary(0, 0, 0, 0, 0, 0, 0);
  private long finishedCount;
  private long failedCount;

  private SimulateCommand(long seedCount) {
    this.seedCount = seedCount;
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length < 1
        || arguments.length > 3
        || !Stream.of(arguments).allMatch(argument -> argument.matches("[0-9]{1,18}"))) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    var command = new SimulateCommand(arguments.length > 1 ? Long.parseLong(arguments[1]) : 1);
    long threadCount =
        arguments.length > 2
            ? Long.parseLong(arguments[2])
            : Runtime.getRuntime().availableProcessors();
    var nextSeed = new AtomicLong(firstSeed);
    List<Thread> threads = new ArrayList<>();
    while (threads.size() < Math.clamp(threadCount, 1, Math.max(1, command.seedCount))) {
      threads.add(
          Thread.ofPlatform()
              .start(() -> command.runSeeds(nextSeed, firstSeed + command.seedCount)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    System.exit(command.hasFailed() ? 1 : 0);
  }

  private void runSeeds(AtomicLong nextSeed, long endSeed) {
    for (long seed = nextSeed.getAndIncrement();
        seed < endSeed;
        seed = nextSeed.getAndIncrement()) {
      try {
        recordSuccess(RandomRun.run(seed));
      } catch (RuntimeException | AssertionError e) {
        recordFailure(seed, e);
      }
    }
  }

  private synchronized boolean hasFailed() {
    return failedCount > 0;
  }

  private synchronized void recordSuccess(Summary summary) {
    total = total.add(summary);
    countSeed();
  }

  private synchronized void recordFailure(long seed, Throwable failure) {
    failedCount++;
    String message = Throwables.getRootCause(failure).toString().replace('\n', ' ');
    System.out.println(
        "seed " + seed + " failed: " + Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."));
    if (seedCount == 1) {
      System.out.print(Throwables.getStackTraceAsString(failure));
    }
    countSeed();
  }

  private void countSeed() {
    if (++finishedCount % PROGRESS_PERIOD == 0 || finishedCount == seedCount) {
      System.out.printf(
          "%d of %d seeds in %d s, %d failed; %s%n",
          finishedCount,
          seedCount,
          TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
          failedCount,
          total);
    }
  }
}
