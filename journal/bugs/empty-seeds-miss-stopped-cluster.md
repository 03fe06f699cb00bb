# Several seeds with empty disks create a second cluster if no other member answers

Status: fixed; the result is right.

**Outcome.** Only [`cluster init`](../cluster-init.md) creates a cluster, so the seeds wait until a member returns, and a restore states its intent with that command. `EmptySeedsTest.seedsWaitForStoppedMembers` passes.

The rest of this entry describes release 0.3.0.

Found by a developer, while fixing [the case with running members](drained-seeds-create-second-cluster.md).

**Symptom.** All seeds start with empty disks while every other member is stopped or cut off. After about 10 s they create a cluster, which acknowledges writes.
If the seeds also cannot read `members/`, they wait for only 2 s. Seeds that were removed get no announcements, so without `members/` they miss running members too.

**Cause.** The first seed takes former peers that do not answer for lost.

**Attempt.** It asks them repeatedly for 10 s, which covers a short partition, and logs a warning when it gives up.

**Why it is open.** The [restore from the blob store](../../docs/operations/restore.md#restore-from-the-blob-store) on the same addresses has the same inputs: empty seeds, the old `members/`, and old nodes that stay off. It must create a cluster.
An unlimited wait, as for a sole seed, would close the case with a readable store. It was not adopted, since such a restore would then stall until the operator deletes `members/CLUSTER_ID`, even for the record of a node that was removed long ago.
Without a readable store, the inputs equal those of a first start, as for [a sole seed](sole-seed-creates-second-cluster.md).

**Test.** `EmptySeedsTest.seedsWaitForStoppedMembers` is the expected failure. `seedsCreateClusterForRestoreAfterLossOfAllNodes` is the restore with the same inputs.
