package io.lodestar.history.restore;

import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.MaintenanceTask;
import java.util.List;
import java.util.function.Function;

/**
 * One commit of a restore, and the tasks that precede it.
 *
 * @param updateFactory takes the results of {@code tasks}, in their order
 */
public record RestoreStep(
    List<? extends MaintenanceTask> tasks,
    Function<List<MaintenanceTask.Result>, HistoryUpdate> updateFactory) {
  static RestoreStep of(HistoryUpdate update) {
    return new RestoreStep(List.of(), _ -> update);
  }
}
