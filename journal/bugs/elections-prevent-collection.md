# Controller elections kept collection from finishing

Status: fixed.

**Found** by an independent tester (a model) of recovery. With one election per plan lifetime, garbage was 7 lifetimes old instead of at most 2.5.

**Cause.** A collection waits 1.25 lifetimes, and its phase existed only in the leader's memory.

**Fix.** The phase is replicated, and its waits use the cluster's age. An election loses the age since its last entry, so that is now logged every twentieth of a plan lifetime,
within 1 to 10 s. A collection starts again after a forced recovery adopts a marker, or if it still fails after four lifetimes, because its head may be gone.

**Test.** `CollectionScenarioTest.oneElectionPerPlanLifetimeDoesNotStopCollection` fails without the fix. In the reproduction, the oldest garbage is 1.7 lifetimes old, as without elections.

**Cost.** Three more controller entries per collection.
