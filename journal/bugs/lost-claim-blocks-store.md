# The loss of the store's claim stopped all history after a restart

Status: fixed.

**Found** by an independent tester (a model) of the operator's tools. The store lost the empty object `clusters/CLUSTER_ID/STORE_ID`. The cluster stayed healthy until a restart, and then refused its store.
A lost `identity-v1` had the same effect on a restarted node, until the controller's next election.

**Cause.** A running node checked only the [generation](outdated-store-takes-commits.md), but a new process required the claim and the identity first.

**Fix.** The generation that the controller committed proves the store on any node. A new leader of the controller writes a lost claim again if the store has that generation, before and after the write.
A higher generation does not suffice, since a leader that crashed may have left an uncommitted one on an empty mount point. An outdated copy or another cluster's store lacks the generation, and is refused as before.
If the claim cannot be written again, as before the cluster's first commit, the leader's error names it.

**Tests.** `WrongBlobStoreScenarioTest.lostClaimOrIdentityCausesNoOutage` fails without the fix. The reproduction passes.

**Cost.** None. Until the next election, a node that restarts while the store lacks one of the two objects reads history only once it knows the generation.
