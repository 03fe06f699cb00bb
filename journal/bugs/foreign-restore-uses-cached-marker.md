# A second restore from another cluster returned the state of the first

Status: fixed.

Found by an independent tester (a model) of recovery.

**Symptom.** After a trial restore, the final one succeeded with the trial's 1,000 rows instead of 2,000.

**Cause.** `FindRestorePointTask` asked the node's marker cache, which probes upward and assumes that markers live for the local plan lifetime. The source cluster had a shorter one, and had collected them.

**Fix.** The task lists the markers itself.

**Test.** `RestoreTest.secondRestoreIgnoresTheMarkerThatTheFirstHasCached` failed before the fix. The reproduction passes.

**Cost.** None; the task already made that listing.
