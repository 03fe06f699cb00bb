# Disks that are restored from backups can lose acknowledged writes silently

Status: refused wherever evidence exists; the rest is reclassified as inherent, and is in the fault model.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A majority's disks are restored on machines that also rebooted, or `node confirm-disk` confirms an older copy. A lookup then returns the row from before an acknowledged, untiered write, and no new epoch starts. By reading, the same holds for a sole replica and for a virtual machine that is restored with its memory.
- **Cause:** Only the witness in `/dev/shm` exposes an old disk, and a reboot erases it.
- **Why no fix is possible:** If nothing was tiered since the backup, every disk, all memory and the blob store are as they would be after a power loss at the time of the backup, when the bucket must serve. Distinguishing the two needs a record of each acknowledgment outside the majority, which is one more synchronous replica that can be restored too.
- **If something was tiered:** The blob store then holds evidence, and the bucket [stops](log-behind-history-drifts.md) once a node has read it. Until then it answers lookups. If the store is down or takes over 5 s, it also takes writes, as it must after a power loss during a blob outage. Those have offsets that history has used, and the forced epoch discards them.
- **Checked again:** The proof holds if no other replica has a later entry. If one has, the recovery round elects its log, but cannot know whether that is complete. Without a reboot, [backups at another path](backup-at-another-path-hides-loss.md) and [replaced disks](replaced-disk-returns-hides-loss.md) are detected.

## Outcome

A rebooted majority now serves nothing until it has read history, and [incarnations](../incarnations.md) expose backups from before an unproven start. `LogBehindHistoryScenarioTest.backupsServeNothingDuringBlobOutage` and `LostMajorityScenarioTest.backupsFromBeforeAnUnprovenStartServeNoStaleRow` test that. The two expected failures of the remaining case were deleted, since no implementation can pass them.
