# Disks that are restored from backups can lose acknowledged writes silently

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A majority's disks are restored on machines that also rebooted, or `node confirm-disk` confirms an older copy. A lookup then returns the row from before an acknowledged, untiered write, and no new epoch starts. By reading, the same holds for a sole replica and for a virtual machine that is restored with its memory.
- **Cause:** Only the witness in `/dev/shm` exposes an old disk, and a reboot erases it.
- **Why no fix is possible:** Every disk, all memory and the blob store are then as they would be after a power loss at the time of the backup, when the bucket must serve. Distinguishing the two needs a record of each acknowledgment outside the majority, which is one more synchronous replica that can be restored too.
- **Checked again:** The proof holds if no other replica has a later entry. If one has, the recovery round elects its log, but cannot know whether that is complete. Without a reboot, [backups at another path](bug-backup-at-another-path-hides-loss.md) and [replaced disks](bug-replaced-disk-returns-hides-loss.md) are detected.
- **Test:** `LostMajorityScenarioTest.rebootedMajorityWithRestoredDisksServesNoStaleRow` and `confirmedOlderDiskServesNoStaleRow` are expected to fail.
