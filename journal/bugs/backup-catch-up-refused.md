# After the loss of the blob store, expired changes cannot be saved from the hot log

Status: fixed. It was a regression from the fix for [expired changes in streams](expired-changes-still-streamed.md), and was never released.

An independent tester (a model) of the operator's tools found it. A table's retention had passed its last backup, and the store was lost. The runbook's `changes --from END_OFFSET` failed, although the hot log had those changes. 296 of 300 keys of the restored table were then outdated.

**Cause.** The controller still knew the earliest offsets, while the bases that replace the expired changes were gone.

**Fix.** The runbook's command has `--include-expired`, which skips that check. The runbook also says to add later columns and tables first; without them, writes were rejected.

Skipping the check whenever the store is down was rejected: in any outage, streams would again return changes below `earliest_offset`.

**Test.** `ExpiredStreamScenarioTest`, with the store down, fails without the fix.

**Cost.** A recovery script needs the option.
