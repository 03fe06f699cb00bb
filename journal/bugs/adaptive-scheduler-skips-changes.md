# A restart before the first checkpoint skipped changes

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. With the adaptive scheduler, 50 of 50 rows that were deleted during a failover stayed in the sink.

**Cause.** The start offsets were in a transient field, and that scheduler deserializes the source again for each restart.

**Fix.** `LodestarSource` resolves them when it is serialized for submission, so they are part of the job graph.

**Other attempts.** Waiting for the first checkpoint would delay all output by its interval, and does not help jobs without checkpoints.

**Tests.** `SourceIT.adaptiveSchedulerKeepsStartOffsetsBeforeFirstCheckpoint` fails without the fix. The reproduction passes.

**Cost.** A submission needs the leaders of its sources' buckets, even if it resumes from a savepoint.
