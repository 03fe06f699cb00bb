package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates the cluster's age: the monotonic time for which the controller has had a leader. Each
 * leader continues from the last logged age, so an election or a restart can only lose time.
 */
final class AgeModule implements ControllerModule {
  private static final int FORMAT_VERSION = 2;

  /** Covers a minute to ten, which exceeds the timeout of most calls. */
  private static final int MAX_READING_COUNT = 64;

  private static final int ENTRIES_PER_PLAN_LIFETIME = 20;
  private static final long MIN_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Allows for a monotonic clock that runs 0.1% fast. */
  private static final long NANOS_PER_AGE_MICRO = 1001;

  /** The metadata that a leader had applied when it read an age. */
  private record Reading(long ageMicros, ChangeTimes.Baseline baseline) {}

  private final Deque<Reading> readings = new ArrayDeque<>();
  private final long logIntervalNanos;
  private @Nullable ControllerContext context;
  private long loggedAgeMicros;
  private long termStartAgeMicros;
  private long termStartNanos;

  /** Null unless this node leads. */
  private EventLoop.@Nullable Timer timer;

  /**
   * An election loses the time since the last entry, which must be a small part of a collection's
   * wait of one {@code planLifetime}.
   */
  AgeModule(Duration planLifetime) {
    logIntervalNanos =
        Math.clamp(
            planLifetime.toNanos() / ENTRIES_PER_PLAN_LIFETIME,
            MIN_LOG_INTERVAL_NANOS,
            MAX_LOG_INTERVAL_NANOS);
  }

  /** See {@link ControllerContext#getAgeMicros}. */
  long getAgeMicros() {
    // After a term has ended, its unfinished work continues on that term's scale.
    return termStartAgeMicros + (getLoop().getNanoTime() - termStartNanos) / NANOS_PER_AGE_MICRO;
  }

  /**
   * Returns the newest metadata that is proven to have been committed {@code elapsedNanos} ago.
   * Unlike {@link ChangeTimes}, this survives a restart.
   */
  Optional<ChangeTimes.Baseline> findBaseline(long elapsedNanos) {
    long maxAgeMicros = getAgeMicros() - Math.ceilDiv(elapsedNanos, 1000);
    return readings.reversed().stream()
        .filter(reading -> reading.ageMicros() <= maxAgeMicros)
        .map(Reading::baseline)
        .findFirst();
  }

  @Override
  public String getName() {
    return "age";
  }

  @Override
  public void start(ControllerContext newContext) {
    context = newContext;
    termStartNanos = getLoop().getNanoTime();
  }

  @Override
  public Object applyCommand(byte[] command) {
    long ageMicros = readState(command);
    checkState(
        ageMicros >= loggedAgeMicros,
        "ageMicros=%s is below loggedAgeMicros=%s",
        ageMicros,
        loggedAgeMicros);
    loggedAgeMicros = ageMicros;
    return Empty.INSTANCE;
  }

  @Override
  public byte[] createSnapshot() {
    return encodeAge(loggedAgeMicros, readings);
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    readings.clear();
    loggedAgeMicros = readState(snapshot);
  }

  @Override
  public void onLeadershipGained() {
    termStartAgeMicros = loggedAgeMicros;
    termStartNanos = getLoop().getNanoTime();
    timer = getLoop().schedule(logIntervalNanos, this::logAge);
  }

  @Override
  public void onLeadershipLost() {
    requireNonNull(timer).cancel();
    timer = null;
  }

  private void logAge() {
    timer = getLoop().schedule(logIntervalNanos, this::logAge);
    var reading =
        new Reading(
            getAgeMicros(), new ChangeTimes.Baseline(requireNonNull(context).getMetadata()));
    context.propose(encodeAge(reading.ageMicros(), List.of(reading)), Empty.class);
  }

  private EventLoop getLoop() {
    return requireNonNull(context).getEventLoop();
  }

  private static byte[] encodeAge(long ageMicros, Iterable<Reading> readings) {
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(ageMicros);
    for (Reading reading : readings) {
      output.writeVarLong(reading.ageMicros());
      output.writeVarLong(reading.baseline().version());
      output.writeVarLong(reading.baseline().lastTableId());
    }
    return output.toByteArray();
  }

  /** Adds the readings of a command or snapshot, and returns its age. */
  private long readState(byte[] bytes) {
    var input = new ByteReader(bytes);
    int formatVersion = input.readByte();
    checkState(
        formatVersion >= 1 && formatVersion <= FORMAT_VERSION,
        "the cluster's age has format version %s; expected 1..%s",
        formatVersion,
        FORMAT_VERSION);
    long ageMicros = input.readVarLong();
    while (input.hasRemaining()) {
      readings.addLast(
          new Reading(
              input.readVarLong(),
              new ChangeTimes.Baseline(input.readVarLong(), Math.toIntExact(input.readVarLong()))));
      if (readings.size() > MAX_READING_COUNT) {
        readings.removeFirst();
      }
    }
    return ageMicros;
  }
}
