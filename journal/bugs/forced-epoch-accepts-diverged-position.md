# After a forced epoch, a reader of discarded changes resumed with no error

Status: fixed. [Terms](../positions.md#terms) have since replaced the search below.

- **Found by** an independent tester (a model) of the [comparison with history](log-behind-history-drifts.md).
- **Symptom:** History ends at offset 200. Older disks, which end at 100, take 50 writes during a blob outage, and a reader saves offset 150. After `node confirm-disk --force` that position was accepted, so the reader kept 50 discarded changes and skipped offsets 100 to 149 of history. While the conflict was reported, streams and scans still answered from the older log.
- **Cause:** Every epoch started at or after the end of history. Both logs have the same epoch, so a position between their divergence and that end counted as common. Only writes and lookups asked `HistoryGuard`.
- **Fix:** Before it starts an epoch, a leader bisects its log for the first change whose timestamp differs from history's (`DivergenceSearch`). The epoch starts there for readers, in its log entry and in history's head. That also holds after `node remove --lost`, except for a tail that only the survivors have committed, which no reader saw. A leader with a conflict ends its streams, and answers no query for offsets, so scans wait like lookups.
- **Rejected:** A start at offset 0, which refuses every reader of history although most older logs have not diverged.
- **Limits, by reading:** If history's file is unreadable, only a change that is later than history's last one counts as different. The search starts with the hot log. A restarted survivor [can take served changes for unserved](restarted-survivor-accepts-diverged-position.md). A read that uses only history, or the return of the newer disks, starts no epoch and refuses no position; that is part of [restored-disks-lose-writes](restored-disks-lose-writes.md). Epochs that earlier builds have started keep their starts.
- **Tests:** In `LogBehindHistoryScenarioTest`, `positionAfterADiscardedChangeIsRefused`, `conflictingBucketStreamsNoChangeThatHistoryLacks`, `epochStartsAtDivergenceThatPrecedesTheLastChangeOfHistory` and `declaredLossStartsItsEpochAtTheDivergenceOfServedChanges` were seen to fail without the fix. `uncommittedChangeOfASurvivorRefusesNoPositionOfHistory` guards the valid positions.
- **Cost:** Beyond a divergence, the readers of the newer disks fail too, since their positions look the same. During a conflict, a restore of the table needs `--tiered-only`. A leader whose log ends below history reads one change from the blob store before its epoch, and one more per bisection step if it has diverged. The epoch record has an optional last field, and `history.fenceBucket` one more number in its request and one in its answer.
- **Checked later:** A tester saw a restore of a dropped, conflicting table outlast `--timeout 10s`. It is the wait for the drop's tiering: on real processes it failed after 301 s and named `--tiered-only`, which then restored the table.
