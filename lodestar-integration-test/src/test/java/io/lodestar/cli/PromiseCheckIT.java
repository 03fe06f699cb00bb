package io.lodestar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.check.fault.FaultKind;
import io.lodestar.check.fault.LocalRun;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.verify.RecordingChecker;
import io.lodestar.testkit.verify.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the independent check; {@code bin/check-promises} makes longer ones. */
class PromiseCheckIT {
  @Test
  void clientsOfEveryInterfaceSeeNoViolationDuringFaults(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("recording.jsonl.gz");
    var faults = List.of(FaultKind.PAUSE_AND_ISOLATE, FaultKind.WIPE_DISK, FaultKind.SHIFT_CLOCKS);
    new LocalRun(3, 3, Map.of(), 200, faults, Duration.ZERO, 1)
        .recordRun(directory.resolve("cluster"), file);

    Report report = RecordingChecker.checkEvents(EventLog.readEvents(file));

    report.print(System.out);
    assertThat(report.getViolations()).isEmpty();
    assertThat(report.getStatistics())
        .containsKeys(
            "write attempts: java APPLIED",
            "transactions: java applied",
            "transactions: http applied",
            "transactions: cli applied",
            "transactions: cuts",
            "lookups: java",
            "changes read: java",
            "changes read: http",
            "changes read: cli",
            "changes read: kafka",
            "scans: java",
            "scans: http",
            "scans: sql",
            "bucket offsets checked against true time",
            "reused name: CREATE APPLIED");
  }
}
