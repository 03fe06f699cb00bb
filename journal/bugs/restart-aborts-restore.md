# One node's restart aborted a restore and deleted its copy

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** With three nodes and three replicas, a node was down when the restore created its table. The restore ended, its copy was purged and its pin released.
If the source had been purged meanwhile, all 20,000 rows were lost.

**Cause.** `RestoreRunner` took every refusal of the creation as final, including too few running nodes, the heap's limit, and the name check after a forced recovery.

**Fix.** The creation's checks run before the restore is recorded, with every member counted as running. Afterwards each failure is retried and shown in `list-restores` and in the health.
Only a cancellation, another call's use of the name, or three attempts that find a damaged object end the restore, and the last two never delete the copy of a purged source.
Since a restore can now wait without end, `table purge UUID` cancels it.

After a forced recovery, the lost majority may have used the directory's next sequences or served its UUID, so the restore starts again in a new directory, with the same pins, and the old one is purged.
That was the one case left in which a failed restore's copy stayed in the store. A directory whose table has published a commit is still kept, as an external table.

A pin's last plan lifetime is now measured by the controller's replicated age. It used to start again with each election.

**Tests.** `PreparingRestoreScenarioTest`: `restoreOfPurgedSourceWaitsForStoppedNode`, `restoreThatLosesItsNameKeepsTheRowsOfPurgedSource`, `purgeCancelsPreparingRestore` and
`restoreSurvivesForcedRecoveryAndLeavesOneCopy` failed before the fix. `missingSourceFileEndsRestoreAndDeletesItsCopy` passed before it too.
`RefusalScenarioTest.deposedLeaderDoesNotCompleteRestoreThatItsSuccessorRefused` used this bug to obtain its refusal, and now cancels the restore instead. The reproduction passes.

**Cost.** The command waits instead of failing while a node is down. A forced recovery repeats the copy of the current rows. The controller's history state has new commands and fields (version 4).
