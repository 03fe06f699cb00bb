package io.lodestar.bench.lodestar;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.bench.workload.Fault;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadTable;
import io.lodestar.server.config.Machine;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The disk space that a run of a local cluster needs at its peak, in bytes. */
record DiskEstimate(long indexBytes, long walBytes, long historyBytes) {
  /** A change holds the after-image, the old values and a header. */
  private static final double CHANGE_BYTES_PER_ROW_BYTE = 1.4;

  private static final double INDEX_BYTES_PER_ROW_BYTE = 1.5;

  /** An index that fits in memory is not merged, and so holds more replaced rows. */
  private static final double CACHED_INDEX_BYTES_PER_ROW_BYTE = 2.3;

  private static final double HISTORY_BYTES_PER_ROW_BYTE = 0.5;

  static DiskEstimate estimateDiskUse(Workload workload) {
    Map<String, String> settings = new HashMap<>(workload.cluster().settings());
    settings.putIfAbsent(Settings.DATA_DIRECTORY.name(), "data");
    settings.putIfAbsent(Settings.BLOB_LOCATION.name(), "blob");
    var config = new ServerConfig(settings, Machine.detect());
    double seconds = (double) workload.warmup().plus(workload.duration()).toSeconds();
    double untieredShare =
        Math.min(1, config.get(Settings.TIERING_INTERVAL).toMillis() / 1e3 / seconds);
    double indexFactor =
        config.get(Settings.INDEX_DIRECT_IO).orElse(false)
            ? INDEX_BYTES_PER_ROW_BYTE
            : CACHED_INDEX_BYTES_PER_ROW_BYTE;
    double index = 0;
    double log = 0;
    double untieredLog = 0;
    double history = 0;
    for (WorkloadTable table : workload.tables()) {
      double rowBytes = table.getAverageRowByteCount();
      double writeCount = workload.estimateWriteCount() * workload.getShare(table);
      double rowCount = table.keys() + writeCount * table.getInsertShare();
      double logBytesPerChange = table.replicas() * rowBytes * CHANGE_BYTES_PER_ROW_BYTE;
      index += table.replicas() * rowCount * rowBytes * indexFactor;
      log += (table.keys() + writeCount) * logBytesPerChange;
      untieredLog += writeCount * untieredShare * logBytesPerChange;
      history += (table.keys() + writeCount) * rowBytes * HISTORY_BYTES_PER_ROW_BYTE;
    }
    double retained = (double) config.get(Settings.WAL_RETAINED_SIZE) * workload.cluster().nodes();
    if (workload.faults().stream()
        .anyMatch(fault -> fault.action() != Fault.Action.PAUSE_READERS)) {
      retained *= Settings.OUTAGE_RETENTION_FACTOR;
    }
    return new DiskEstimate(
        (long) index, (long) Math.min(log, untieredLog + retained), (long) history);
  }

  void checkFits(long freeBytes, Path directory) {
    long totalBytes = indexBytes + walBytes + historyBytes;
    checkState(
        totalBytes <= freeBytes,
        "%s",
        ("the run needs about %.1f GB (index %.1f, WAL %.1f, history %.1f), but %s has %.1f GB free."
                + " Lower the duration, rate or keys, shrink tiering.interval and wal.retained-size,"
                + " or set a retention and --override cluster.check_free_space=false")
            .formatted(
                totalBytes / 1e9,
                indexBytes / 1e9,
                walBytes / 1e9,
                historyBytes / 1e9,
                directory,
                freeBytes / 1e9));
  }
}
