package io.lodestar.kafka.group;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The timeouts of one group's coordinator. Callers hold the group's lock. Nothing is retried, since
 * applying a result writes to no log.
 */
final class GroupTimer implements CoordinatorTimer<CoordinatorRecord> {
  private static final Logger LOG = LoggerFactory.getLogger(GroupTimer.class);
  private static final ScheduledThreadPoolExecutor EXECUTOR =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("kafka-groups").factory());

  static {
    // Each heartbeat cancels a timeout.
    EXECUTOR.setRemoveOnCancelPolicy(true);
  }

  private record Timeout(long id, Future<?> task) {}

  private final Object lock;
  private final Consumer<CoordinatorResult<?, CoordinatorRecord>> resultHandler;
  private final Map<String, Timeout> timeouts = new HashMap<>();
  private long nextId;

  GroupTimer(Object lock, Consumer<CoordinatorResult<?, CoordinatorRecord>> resultHandler) {
    this.lock = lock;
    this.resultHandler = resultHandler;
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    cancel(key);
    long id = nextId++;
    timeouts.put(
        key, new Timeout(id, EXECUTOR.schedule(() -> runTimeout(key, id, operation), delay, unit)));
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      long retryBackoff,
      TimeoutOperation<CoordinatorRecord> operation) {
    schedule(key, delay, unit, retry, operation);
  }

  @Override
  public void scheduleIfAbsent(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    if (!isScheduled(key)) {
      schedule(key, delay, unit, retry, operation);
    }
  }

  @Override
  public void cancel(String key) {
    Timeout timeout = timeouts.remove(key);
    if (timeout != null) {
      timeout.task().cancel(false);
    }
  }

  @Override
  public boolean isScheduled(String key) {
    return timeouts.containsKey(key);
  }

  boolean isEmpty() {
    return timeouts.isEmpty();
  }

  void cancelAll() {
    timeouts.values().forEach(timeout -> timeout.task().cancel(false));
    timeouts.clear();
  }

  private void runTimeout(String key, long id, TimeoutOperation<CoordinatorRecord> operation) {
    synchronized (lock) {
      Timeout timeout = timeouts.get(key);
      if (timeout == null || timeout.id() != id) {
        return;
      }
      timeouts.remove(key);
      try {
        resultHandler.accept(operation.generateRecords());
      } catch (RuntimeException e) {
        LOG.error("The timeout {} failed", key, e);
      }
    }
  }
}
