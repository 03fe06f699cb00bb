package io.lodestar.bench.load;

import io.lodestar.bench.check.HistoryChecker;
import io.lodestar.bench.check.TableChecker;
import io.lodestar.bench.generator.KeyChooser;
import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.workload.Workload;
import java.util.List;

/** What the clients and readers of one process share. */
record RunContext(
    Workload workload,
    List<RunContext.Table> tables,
    boolean checksEnabled,
    RunClock clock,
    Metrics metrics,
    WorkerThreads threads) {

  /** The per-process state of one table. */
  record Table(
      int index, TableModel model, KeyChooser keys, TableChecker checker, HistoryChecker history) {
    String getName() {
      return model.getSpec().name();
    }
  }
}
