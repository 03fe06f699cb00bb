# After a forced epoch, a reader of discarded changes resumes with no error

Status: open. No fix has been tried.

- **Found by** an independent tester (a model) of the [comparison with history](bug-log-behind-history-drifts.md).
- **Symptom:** History ends at offset 200. Older disks, which end at 100, take 50 writes during a blob outage, and a reader saves offset 150. After `node confirm-disk --force` that position is accepted, so the reader keeps 50 discarded changes and skips offsets 100 to 149 of history. While the conflict is reported, streams and scans also still answer: they end with the older log, and differ from each other.
- **Cause:** `EpochRecorder` and `EpochStarter` start the epoch at the end of history. Both logs have the same epoch, so a position between their divergence and that end counts as common. Only writes and lookups ask `HistoryGuard`.
- **Possible fix:** Give the forced epoch a common end offset of 0, which also refuses the valid positions of history's readers. That needs a field in the epoch's log entry and in `FenceBucket`. `HistoryGuard` cannot decide it from its comparison, which stays unknown for a log that ends below history. Streams and scan plans can be refused during a conflict, but dropping and restoring the table must still work.
- **Test:** `LogBehindHistoryScenarioTest.positionAfterADiscardedChangeIsRefused` and `conflictingBucketStreamsNoChangeThatHistoryLacks` are expected to fail.
