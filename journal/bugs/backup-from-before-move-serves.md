# A backup from before a move counted as merely unproven

Status: fixed. Build 4e0750cc detected no backup at another path. The fix for [trial copies](trial-copy-marks-original-as-lost.md) had reopened this case.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** A sole node was backed up, moved to another path, and took 100 writes. The backup then served at a third path without them, with no reboot.
- **Cause:** A WAL was compared only with the runs at its last path and at its present one, since a run elsewhere may be a trial of a copy.
- **Fix:** One more witness per WAL id, shared by all paths, has the start id and position of the last synced client's write: a change, a table or drain request, or an edit of a named reader. A WAL that lacks that record has lost data, also at its former path, and also if its own starts have passed the position: each start notes the last write before it. A trial that takes no write leaves the original usable.
- **Rejected:** Comparing with every run at every path, since a copy's logs grow without any client.
- **Limits:** A reboot [erases the witness](restored-disks-lose-writes.md), and [another machine](original-directory-on-former-machine.md) has none. Each WAL is judged by itself, so the groups of a shard that took no write still serve.
- **Tests:** The two `backupFromBeforeMoveDoesNotServeWithoutLaterWrites` cases of `TrialCopyScenarioTest` were seen to fail without the fix, as was the original case on real processes, and `WitnessTest.backupFromBeforeMoveHasLostData` was an expected failure. `originalServesAfterTrialWithoutWritesAtAnotherPath` guards the trial.
- **Cost:** After a copy has taken a write, the original and every other copy on that machine need `node confirm-disk --force` until the next reboot, since they cannot be told from such a backup. A copied follower that catches up with earlier writes has the same effect. `StoredDataIT` therefore gives each copy of a fixture its own id. A flush with a client's write has one more write of 28 bytes to tmpfs, and the controller decodes each metadata command once more.
