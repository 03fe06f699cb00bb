package io.lodestar.testkit.simulation.check;

import com.google.common.collect.Maps;
import io.lodestar.testkit.simulation.check.ClientHistory.ScanRecord;
import java.util.Map;
import java.util.TreeMap;

/** P4: history as of an offset equals the stream replayed to it. The lag is checked as liveness. */
final class HistoryReplayChecker {
  private HistoryReplayChecker() {}

  static void check(ClientHistory history, StreamedChangelog changelog) {
    for (ScanRecord scan : history.scans) {
      Map<ItemKey, VersionedItem> replayed = new TreeMap<>();
      for (long offset = 0; offset < scan.endOffset(); offset++) {
        ItemChange change = changelog.findChange(scan.bucket(), offset);
        if (change == null) {
          throw new PromiseViolation(
              "P4: history has offset %d of bucket %d, which the stream lacks",
              offset, scan.bucket());
        } else if (change.after() == null) {
          replayed.remove(change.key());
        } else {
          replayed.put(change.key(), new VersionedItem(change.after(), offset));
        }
      }
      if (!replayed.equals(scan.rows())) {
        throw new PromiseViolation(
            "P4: bucket %d before offset %d differs between replay and history: %s",
            scan.bucket(), scan.endOffset(), Maps.difference(replayed, scan.rows()));
      }
    }
  }
}
