# A sole seed with an empty disk creates a second cluster

Status: fixed; the result is right.

**Outcome.** Only [`cluster init`](../cluster-init.md) creates a cluster, so the seed waits for its `cluster.id`. `BootstrapTest.soleSeedWithEmptyDiskAndEmptyStoreWaitsForUnreachablePeers` passes unchanged.

The rest of this entry describes release 0.3.0.

Found by an independent tester (a model) of recovery.

**Symptom.** The seed created a cluster beside its old one, and acknowledged writes, if its blob volume was not mounted, or if its peers had joined during a blob outage.

**Cause.** An empty listing of `members/` counted as proof of a first start.

**Partial fix.** Up to eight members call their sole seed every 250 ms, and a sole seed without metadata listens for 2 s before it creates a cluster. It rejoins the cluster that calls.

**What remains.** If no peer reaches it in that time, the seed sees exactly what it sees at a first start, and creates a cluster. Only an explicit request to create one can close that.
That was not built, since it changes the first start of every single-node server. Three seeds avoid the case.
A second review found no other evidence. A rebuilt machine has no witness, and a witness beside an empty disk and store is also what a deliberate new start at the same path leaves.
Another cluster's identity or tables in the store are what the documented restore into a new cluster finds.

**Why no other fix is possible.** The settings, the empty disk, the empty store and the silence are all of the seed's inputs, and equal those of the documented first start, which must create a cluster. A longer wait only needs a longer partition.

**Tests.** `BootstrapTest.soleSeedWithEmptyDiskAndEmptyStoreRejoinsItsCluster` failed before the fix, and the reproduction passes.
`soleSeedWithEmptyDiskAndEmptyStoreWaitsForUnreachablePeers` is the expected failure.

**Cost.** The first start of a sole seed takes 2 s longer, and it receives up to 32 small calls a second.
