# A sink with another parallelism than its input deleted updated rows

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. After one update of each of 1,000 keys, 398 were missing.

**Cause.** Flink distributed the rows round-robin before the sink's own shuffle, so a new value overtook its retraction.

**Fix.** The sink partitions such an input by key, unless the job has chosen a partitioning. A custom partitioner adds no operator, and no sort in a batch job.

**Tests.** `RetractionIT.sinkWithOtherParallelismThanItsInputKeepsOrderOfChanges` fails without the fix, in both runtime modes. The reproduction passes.

**Cost.** The key of such a row is encoded once more.
