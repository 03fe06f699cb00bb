# A merge that did not fit stopped a shard

Status: fixed.

**Found** by an independent tester (a model) of the storage. With 220 MiB of rows and 370 MiB free, a shard's writes and lookups timed out, with a healthy status.

**Cause.** The policy chose only the merge of all runs, which the scheduler skipped for lack of space. At 97 runs, writes waited for a merge step that never came.

**Fix.** The policy chooses among the merges that fit. Above 48 runs it also merges part of a tier, and does not wait for a size class that another bucket occupies.
If no merge can run, writes are not throttled. They continue until the disk is full, which the status reports.

**Tests.** `RunIndexTest.acceptsPutsUntilTheDiskIsFullAlthoughMergesDoNotFit` stalls with 14 of 32 MiB free without the fix. The reproduction passes.
`admitsWritesAsMergesAdvanceWhenRunsHaveAccumulated` used the stall as its setup. It now accumulates the runs, restores the space, waits for the throttle,
and runs the loop's tasks after each merge step; its assertion is the same. No test covers the occupied size class.

**Cost.** On a nearly full disk, merges are less efficient, and lookups consult more runs.
