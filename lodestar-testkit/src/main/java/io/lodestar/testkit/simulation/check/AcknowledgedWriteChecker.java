package io.lodestar.testkit.simulation.check;

import java.util.HashSet;
import java.util.Set;

/** P1: every acknowledged write is in the final changelog, at the offset that it was given. */
final class AcknowledgedWriteChecker {
  private AcknowledgedWriteChecker() {}

  static void check(ClientHistory history, StreamedChangelog changelog) {
    Set<ItemChange> claimedChanges = new HashSet<>();
    for (WriteRecord write : history.writes.values()) {
      if (write.outcome() != WriteRecord.Outcome.APPLIED) {
        continue;
      }
      long offset = write.offset();
      for (Operation operation : write.operations()) {
        ItemChange change = changelog.findChange(write.bucket(), offset++);
        if (change == null
            || !change.key().equals(operation.key())
            || (change.after() == null
                ? operation.kind() != Operation.Kind.DELETE
                : change.after().writeId() != write.id())
            || !claimedChanges.add(change)) {
          throw new PromiseViolation("P1: the changelog has %s in place of %s", change, write);
        }
      }
    }
  }
}
