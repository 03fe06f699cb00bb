# A union sent a parallel branch to one subtask

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. After a union of a `GROUP BY` and a projection, one of four subtasks got 37,393 of 60,000 records. The rows were right.

**Cause.** A regression of the [ordered branches](flink-union-rebalances-changes.md), never released. `OrderedSinkProvider` compared unresolved parallelisms. An operator after a hash exchange has -1, and one after a source has the environment's value.

**Fix.** It resolves -1 to the environment's parallelism first, as Flink does.

**Test.** `UnsafeOptionsIT.unionForwardsBranchesWithDefaultParallelism` failed without the fix, for both orders of the branches.

**Regression.** Another tester (a model) found that this fix [reordered the branches](flink-union-rebalances-changes.md) again if `table.exec.resource.default-parallelism` differs from `parallelism.default`, since the environment has the former only during planning. With that option, -1 now stays unresolved. Both cases of `unionRebalancesNoBranchWithParallelismOfTableOption` failed without that change.

**Cost.** With that option, such a branch still goes to one subtask, even if both values are equal.
