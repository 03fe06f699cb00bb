# A single node at a former member's address joins that cluster

Status: fixed; the result is right.

**Outcome.** An empty node [joins only its `cluster.id`](../cluster-init.md). Without one it joins nothing, and `cluster init` gives it a cluster of its own. `EmptySeedsTest.singleNodeAtReleasedAddressFormsItsOwnCluster` checks both.

The rest of this entry describes release 0.3.0.

- **Found by** an independent tester (a model) of [the fix for aliased sole seeds](aliased-sole-seed-creates-second-cluster.md), which extended it to that spelling.
- **Symptom:** A node was removed, or drained and stopped. A single node started at its address, on a backup of the blob store, to restore a table. It joined the running cluster, and a write to it overwrote that cluster's row.
- **Cause:** `Joiner.chooseFormerCluster` joins every running cluster whose `members/` lists the address, and that directory keeps removed nodes.
- **What a fix needs, not tried:** The check that several seeds make, which covers a removed node. For a stopped member, the inputs equal those of a sole seed that has lost its disk.
- **Test:** `EmptySeedsTest.singleNodeAtReleasedAddressFormsItsOwnCluster` is expected to fail.
