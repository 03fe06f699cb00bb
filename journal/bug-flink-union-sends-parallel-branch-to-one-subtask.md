# A union sent a parallel branch to one subtask

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. After a union of a `GROUP BY` and a projection, one of four subtasks got 37,393 of 60,000 records. The rows were right.

**Cause.** A regression of the [ordered branches](bug-flink-union-rebalances-changes.md), never released. `OrderedSinkProvider` compared unresolved parallelisms. An operator after a hash exchange has -1, and one after a source has the environment's value.

**Fix.** It resolves -1 to the environment's parallelism first, as Flink does.

**Test.** `UnsafeOptionsIT.unionForwardsBranchesWithDefaultParallelism` failed without the fix, for both orders of the branches.

**Cost.** None.
