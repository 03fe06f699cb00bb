# Former disks count as intact after their replacements acknowledged writes

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery and the status.
- **Symptom:** Two of three nodes get empty disks, recover, and acknowledge a write while the third is down. They then start on their former disks, without a reboot. The bucket serves without that write, assigns its offset again, and the status has no warning. Build 4e0750cc refuses to serve.
- **Cause:** A regression of 444882b4, the fix for [an original disk that counted as lost](original-disk-counts-as-lost.md). `Witness.recordStart` compares a returning WAL only with the displaced witnesses, and deletes the current one, which proves that the replacement has stored data since.
- **Fix:** Each WAL has an id, and a file beside the witness names for each group the WAL with which the node last took part (`ParticipationList`). A returning disk has lost exactly the groups that name another WAL.
- **Rejected:** Condemning the whole disk once its replacement has voted. The replacement also rebuilds other groups, so an original could then never bring back a sole replica.
- **Test:** `KnownLossScenarioTest.formerDisksDoNotServeAfterTheirReplacementsAcknowledgedWrites` failed before the fix. `soleReplicaReturnsWithItsDiskAlthoughTheReplacementServedOtherGroups` guards against the rejected design.
- **Cost:** An empty file per WAL, and 16 bytes per replica in `/dev/shm`. A [reboot](restored-disks-lose-writes.md) erases that evidence too.
