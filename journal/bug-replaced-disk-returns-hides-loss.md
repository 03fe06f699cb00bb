# Former disks count as intact after their replacements acknowledged writes

Status: open.

- **Found by** an independent tester (a model) of the fixes to recovery and the status.
- **Symptom:** Two of three nodes get empty disks, recover, and acknowledge a write while the third is down. They then start on their former disks, without a reboot. The bucket serves without that write, assigns its offset again, and the status has no warning. Build 4e0750cc refuses to serve.
- **Cause:** A regression of 444882b4, the fix for [an original disk that counted as lost](bug-original-disk-counts-as-lost.md). `Witness.recordStart` compares a returning WAL only with the displaced witnesses, and deletes the current one, which proves that the replacement has stored data since.
- **Fix:** Untried. Delete the displaced witnesses before a replica on the replacement WAL first votes or acknowledges.
- **Test:** `KnownLossScenarioTest.formerDisksDoNotServeAfterTheirReplacementsAcknowledgedWrites`, an expected failure.
- **Workaround:** Never return a disk whose replacement has become ready.
