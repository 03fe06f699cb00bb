package io.lodestar.server.bucket;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.replication.Replica;

/** Proposes the entry that starts an {@code Epoch}, before an elected leader may serve. */
final class EpochStarter {
  private final BucketContext context;
  private final Replica replica;
  private final Changelog changelog;
  private final LogPosition position;
  private final int number;
  private boolean hasMissedEpoch;
  private boolean cancelled;

  EpochStarter(
      BucketContext context,
      Replica replica,
      Changelog changelog,
      LogPosition position,
      int number) {
    this.context = context;
    this.replica = replica;
    this.changelog = changelog;
    this.position = position;
    this.number = number;
  }

  /** Returns the epoch that the log must reach before its leader serves. */
  static int getRequiredNumber(Replica replica, TableInfo table) {
    return replica.getCommittedConfiguration().epoch() + EpochHistory.getFirstEpoch(table);
  }

  void start() {
    if (replica.getCommittedConfiguration().epoch() == 0) {
      // A restored table has no earlier log.
      fenceHistory();
    } else {
      // A fence for the log's own epoch changes nothing, and tells what this log has missed.
      context
          .historyFence()
          .fenceHistory(changelog, changelog.getEpoch().number(), 0, this::checkNumber);
    }
  }

  void cancel() {
    cancelled = true;
  }

  /** Another log may have used the number, and saved positions would not tell the epochs apart. */
  private void checkNumber(HistoryFence.HistoryEnd end) {
    if (cancelled) {
      return;
    }
    if (end.lastEpoch() >= number) {
      replica.requestEpoch(end.lastEpoch() + 1);
    } else {
      hasMissedEpoch = end.lastEpoch() > changelog.getEpoch().number();
      fenceHistory();
    }
  }

  private void fenceHistory() {
    context
        .historyFence()
        .fenceHistory(
            changelog,
            number,
            hasCompleteLog() ? position.endOffset() : 0,
            this::compareWithHistory);
  }

  /**
   * The log is kept only if it continues history. Its tail may be an entry that never committed.
   */
  private void compareWithHistory(HistoryFence.HistoryEnd end) {
    if (end.offset() <= changelog.getHotStartOffset() || end.offset() > position.endOffset()) {
      // A restored bucket takes over history even if that is empty, which sets its key horizon.
      boolean isRestored = replica.getCommittedConfiguration().epoch() == 0;
      proposeEpoch(end, !isRestored && end.offset() <= position.endOffset());
      return;
    }
    changelog.readChanges(
        end.offset() - 1,
        1,
        batches -> {
          if (batches.isEmpty()) {
            if (!cancelled) {
              compareWithHistory(end);
            }
          } else {
            proposeEpoch(end, isLastEntry(batches.getFirst(), end));
          }
        });
  }

  /** The first epoch of a restored table follows no loss. */
  private boolean mayLackEntries(boolean keepsLog) {
    return replica.getCommittedConfiguration().epoch() > 0 && !(keepsLog && hasCompleteLog());
  }

  private boolean hasCompleteLog() {
    return number - changelog.getEpoch().number()
        <= replica.getCommittedConfiguration().provenEpochCount();
  }

  /** History of format version 1 has no checksum; its terms never share a timestamp. */
  private static boolean isLastEntry(ChangeBatch entry, HistoryFence.HistoryEnd end) {
    return entry.getEndOffset() == end.offset()
        && entry.timestampMicros() == end.timestampMicros()
        && (end.log().checksum() == 0 || entry.logChecksum() == end.log().checksum());
  }

  private void proposeEpoch(HistoryFence.HistoryEnd end, boolean keepsLog) {
    if (!cancelled) {
      TermLog terms = changelog.getTerms();
      EntryBuilder entry = new EntryBuilder(position);
      entry.addEpoch(
          new EpochStart(
              number,
              end.offset(),
              keepsLog,
              mayLackEntries(keepsLog),
              end.log().unreliableTimes(),
              !keepsLog || hasMissedEpoch,
              keepsLog
                  ? terms
                  : terms.replaceByHistory(
                      end.log().terms(),
                      end.offset(),
                      Math.min(changelog.getTieredOffset(), end.offset()))));
      replica.propose(
          entry.seal(Math.max(context.clock().readTime().micros(), end.timestampMicros())));
    }
  }
}
