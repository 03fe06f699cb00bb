package io.lodestar.testkit.verify;

import io.lodestar.testkit.event.TtlEvent;
import io.lodestar.testkit.event.TtlEvent.TtlAbsence;
import io.lodestar.testkit.event.TtlEvent.TtlChange;
import io.lodestar.testkit.event.TtlEvent.TtlChangelog;
import io.lodestar.testkit.event.TtlEvent.TtlWrite;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks that no row is absent before its TTL has passed, and that each leaves by an expiry. */
final class TtlChecker {
  private final Report report;
  private final Map<Integer, TtlWrite> lastWritesById = new HashMap<>();
  private final Set<Long> acknowledgedValues = new HashSet<>();

  TtlChecker(Report report) {
    this.report = report;
  }

  void checkEvent(TtlEvent event) {
    switch (event) {
      case TtlWrite write -> {
        lastWritesById.put(write.id(), write);
        acknowledgedValues.add(write.startNanos());
      }
      case TtlAbsence absence -> checkAbsence(absence);
      case TtlChangelog changelog -> checkChangelog(changelog);
    }
  }

  private void checkAbsence(TtlAbsence absence) {
    for (int id : absence.ids()) {
      TtlWrite write = lastWritesById.get(id);
      if (write != null && absence.endNanos() - write.startNanos() < write.ttlNanos()) {
        report.addViolation(Violation.Rule.ROW_EXPIRY, "%s follows %s", absence, write);
      }
    }
  }

  private void checkChangelog(TtlChangelog changelog) {
    Map<Integer, Long> valuesById = new HashMap<>();
    Set<Long> missingValues = new HashSet<>(acknowledgedValues);
    for (TtlChange change : changelog.changes()) {
      Long after = change.after();
      Long before =
          after == null ? valuesById.remove(change.id()) : valuesById.put(change.id(), after);
      missingValues.remove(after);
      if (!Objects.equals(before, change.before()) || change.expired() != (after == null)) {
        report.addViolation(Violation.Rule.ROW_EXPIRY, "%s follows the value %s", change, before);
      } else if (change.expired()) {
        report.incrementCount("expired rows");
      }
    }
    if (!valuesById.isEmpty() || !missingValues.isEmpty()) {
      report.addViolation(
          Violation.Rule.ROW_EXPIRY,
          "the changelog lacks the expiries of %s, and the writes %s",
          valuesById,
          missingValues);
    }
  }
}
