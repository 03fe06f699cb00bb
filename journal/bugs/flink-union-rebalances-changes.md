# A union with a global aggregate or Top-N stored wrong rows

Status: fixed.

**Found** by an independent tester (a model) of the connectors, also in build 4e0750cc. With a parallelism of 3, a statement set wrote totals by store and a grand total to one table. The grand total was wrong in 3 of 5 rounds. A global top 10 beside a filter kept rows that had left it. `UNION ALL` had the same fault.

**Cause.** The operator after a union has the parallelism of the first branch. Flink distributes a branch with another parallelism round-robin, so a retraction can overtake its row.

**Fix.** Before a streaming SQL sink, each such branch sends all its rows to the first subtask (`OrderedSinkProvider`). A partitioning is no operator, so savepoints keep their ids.

**Other attempts.** Rejected by reading: Flink has already created those edges when it asks the sink for its topology. The connector therefore adds the sink to the job itself, with the planner's name, uid and parallelism.

**Test.** `UnsafeOptionsIT.unionKeepsOrderOfBranchWithOtherParallelism`. Without the fix the order is a race, and two of its three cases failed.

**Cost.** One subtask receives all rows of such a branch. With `table.exec.resource.default-parallelism`, the job's default is unknown during planning, so that also applies to a parallel aggregate beside a projection: one of four subtasks got 37,393 of 60,000 records. The union's inputs are replaced by reflection. State that is already wrong stays so; run such a job again without state into an empty table.
