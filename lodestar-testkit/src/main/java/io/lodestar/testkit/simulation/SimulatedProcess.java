package io.lodestar.testkit.simulation;

import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.version.Release;
import io.lodestar.core.version.VersionNegotiator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The {@link Environment} of one simulated process, and its fault injection. */
public final class SimulatedProcess implements Environment {
  /** 2027-01-01T00:00:00Z. */
  static final long START_TIME_MICROS = 1_798_761_600_000_000L;

  private static final int MAX_TASK_DELAY_NANOS = 4_000;

  private final Simulation simulation;
  private final SimulatedHost host;
  private final SplittableRandom random;
  private final List<Simulation.Event> pausedEvents = new ArrayList<>();
  private final Map<String, EventLoop> loops = new TreeMap<>();
  private final Set<EventLoop> pausedLoops = new HashSet<>();
  private final Network network;

  /** The monotonic clocks of different processes have nothing in common. */
  private final long nanoTimeOffset;

  private BiConsumer<String, Throwable> haltHandler;
  private Consumer<Runnable> eventRunner = Runnable::run;
  private boolean running = true;
  private boolean paused;

  SimulatedProcess(
      Simulation simulation, SimulatedHost host, SplittableRandom random, Release release) {
    this.simulation = simulation;
    this.host = host;
    this.random = random;
    host.powered = true;
    nanoTimeOffset = random.nextLong(-1L << 50, 1L << 50);
    network = simulation.getNetwork().attach(this, new VersionNegotiator(release));
    haltHandler = (reason, cause) -> simulation.fail(this + " halted: " + reason, cause);
  }

  public boolean isRunning() {
    return running;
  }

  /** Replaces the default, which fails the simulation. The process is dead when it is called. */
  public void setHaltHandler(BiConsumer<String, Throwable> handler) {
    haltHandler = handler;
  }

  /** Has {@code runner} run each event of this process, so that it can count or time them. */
  public void setEventRunner(Consumer<Runnable> runner) {
    eventRunner = runner;
  }

  /** Ends the process like SIGKILL: its peers see their connections close. */
  public void kill() {
    if (running) {
      running = false;
      pausedEvents.clear();
      simulation.getNetwork().detach(this);
    }
  }

  /** Ends the process and silences its host until another process starts there. */
  public void cutPower() {
    host.powered = false;
    kill();
  }

  /** Freezes the process like SIGSTOP. Its host still accepts connections. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    requeuePausedEvents();
  }

  /** Returns the names of the event loops, in order. */
  public List<String> listLoopNames() {
    return List.copyOf(loops.keySet());
  }

  /** Freezes one event loop while the process runs on, and returns what resumes it. */
  public Runnable pauseLoop(String name) {
    EventLoop loop = Objects.requireNonNull(loops.get(name), name);
    pausedLoops.add(loop);
    return () -> {
      pausedLoops.remove(loop);
      requeuePausedEvents();
    };
  }

  private void requeuePausedEvents() {
    simulation.requeueEvents(pausedEvents);
    pausedEvents.clear();
  }

  /**
   * Freezes the process for {@code pause} in every {@code period} while {@code isActive} holds, as
   * a CPU quota or an overloaded hypervisor does.
   */
  public void pauseRepeatedly(Duration pause, Duration period, BooleanSupplier isActive) {
    if (running && isActive.getAsBoolean()) {
      pause();
      simulation.schedule(pause, this::resume);
      simulation.schedule(period, () -> pauseRepeatedly(pause, period, isActive));
    }
  }

  @Override
  public EventLoop newEventLoop(String name) {
    var loop = new Loop(random.split());
    loops.put(name, loop);
    return loop;
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    return new BlockingExecutor(threadCount);
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public void halt(String reason, Throwable cause) {
    if (running) {
      kill();
      haltHandler.accept(reason, cause);
    }
  }

  @Override
  public String toString() {
    return host.name;
  }

  public Release getRelease() {
    return network.getNegotiator().getRelease();
  }

  public SimulatedHost getHost() {
    return host;
  }

  void runEvent(Simulation.Event event) {
    if (!running) {
      return;
    }
    if (paused || (event.loop != null && pausedLoops.contains(event.loop))) {
      pausedEvents.add(event);
      return;
    }
    try {
      eventRunner.accept(event::run);
    } catch (RuntimeException | Error e) {
      // A process that was killed in the middle of a task unwinds with an exception.
      halt("uncaught " + e, e);
    }
  }

  /** A task gets its duration when it starts, so that a queue speeds up once the disk does. */
  private final class BlockingExecutor implements Executor {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private int idleThreadCount;

    BlockingExecutor(int threadCount) {
      idleThreadCount = threadCount;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      startNextTask();
    }

    private void startNextTask() {
      if (idleThreadCount == 0 || tasks.isEmpty()) {
        return;
      }
      idleThreadCount--;
      Runnable task = tasks.remove();
      var hasEnded = new AtomicBoolean();
      Runnable completion =
          () -> {
            if (!hasEnded.getAndSet(true)) {
              idleThreadCount++;
              startNextTask();
              task.run();
            }
          };
      Runnable scheduler =
          () -> {
            if (!hasEnded.get()) {
              long endNanos = simulation.getNanoTime() + host.drawIoNanos(random);
              simulation.addEvent(endNanos, SimulatedProcess.this, completion);
            }
          };
      scheduler.run();
      host.addRecoveryListener(scheduler);
    }
  }

  private final class Loop implements EventLoop {
    private final SplittableRandom loopRandom;
    private long lastTaskNanos;

    Loop(SplittableRandom loopRandom) {
      this.loopRandom = loopRandom;
    }

    @Override
    public void execute(Runnable task) {
      // The delay interleaves loops, and lets time pass while a task keeps resubmitting itself.
      lastTaskNanos =
          Math.max(lastTaskNanos, simulation.getNanoTime() + random.nextInt(MAX_TASK_DELAY_NANOS));
      simulation.addLoopEvent(lastTaskNanos, SimulatedProcess.this, this, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      long timeNanos = simulation.getNanoTime() + Math.clamp(delayNanos, 1, Long.MAX_VALUE / 2);
      return simulation.addLoopEvent(timeNanos, SimulatedProcess.this, this, task);
    }

    @Override
    public long getNanoTime() {
      return simulation.getNanoTime() + nanoTimeOffset;
    }

    @Override
    public long getCurrentTimeMicros() {
      return simulation.getTrueTimeMicros() + host.clockOffsetMicros;
    }

    @Override
    public RandomGenerator getRandom() {
      return loopRandom;
    }
  }
}
