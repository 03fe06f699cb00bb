package io.lodestar.server.history.commit;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.CollectionTask;
import io.lodestar.history.maintenance.CompactionTask;
import io.lodestar.history.maintenance.MaintenanceTask;
import java.util.ArrayDeque;

/**
 * The jobs that wait for a node. Many tables have hours of routine ones, so those take turns with
 * the others: repairs, restores, purges and the compactions of busy tables.
 */
final class TaskQueue<T> {
  private static final long MAX_ROUTINE_CHANGE_COUNT = 100_000;

  private final ArrayDeque<T> routineJobs = new ArrayDeque<>();
  private final ArrayDeque<T> otherJobs = new ArrayDeque<>();
  private boolean wasLastRoutine = true;

  void add(MaintenanceTask task, T job) {
    (isRoutine(task) ? routineJobs : otherJobs).add(job);
  }

  /** Adds a job that has had its turn, and must be repeated. */
  void addFirst(T job) {
    otherJobs.addFirst(job);
  }

  boolean isEmpty() {
    return routineJobs.isEmpty() && otherJobs.isEmpty();
  }

  T remove() {
    wasLastRoutine = otherJobs.isEmpty() || (!wasLastRoutine && !routineJobs.isEmpty());
    return (wasLastRoutine ? routineJobs : otherJobs).remove();
  }

  private static boolean isRoutine(MaintenanceTask task) {
    return switch (task) {
      case BaseTask _, CollectionTask _ -> true;
      case CompactionTask compaction ->
          compaction.ranges().stream().mapToLong(OffsetRange::countChanges).sum()
              <= MAX_ROUTINE_CHANGE_COUNT;
      default -> false;
    };
  }
}
