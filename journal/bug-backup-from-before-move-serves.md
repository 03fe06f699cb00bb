# A backup from before a move counts as merely unproven

Status: open. Build 4e0750cc detected no backup at another path. The fix for [trial copies](bug-trial-copy-marks-original-as-lost.md) reopened this case.

An independent tester (a model) of the fixes to recovery found it. A sole node was backed up, moved to another path, and took 100 writes. The backup then served at a third path without them, with no reboot.

**Cause.** A WAL is compared only with the runs at its last path and at its present one.

**Why it stays.** The disks and witnesses are the same as after a trial run of a copy, followed by a move of the original.
Comparing with the runs at every path was the earlier behavior, and left such an original down. With `confirm-disk --force` it could now recover, but so would every second copy of one directory need the operator, as when a test cluster is refreshed.

**Untried.** Counting a run at another path only if it acknowledged a client's write. The witness has no such position yet.

**Test.** `WitnessTest.backupFromBeforeMoveHasLostData` is expected to fail.
