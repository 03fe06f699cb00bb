# A savepoint without key pruning can be refused if a source has finished

Status: reclassified. Outcome: refused.

State from before 0.3.0 is refused by rule, and the planner no longer reads savepoints. A job resumes its own savepoint: `RecoveryIT.resumesOwnSavepointWithFinishedSourcesThatHaveDifferentOptions`.

The rest of this file describes release 0.3.0.

**Found** by a developer (a model) while fixing [the opposite case](flink-own-savepoint-loses-key-pruning.md). It concerns a job with a key filter and a finished source that descends from a savepoint of 0.2.0: its later savepoints, and the first if all its Lodestar sources have finished.

**Cause.** A finished source leaves no state, so the savepoint does not show that the job was planned without pruning. The job is planned with it, and the savepoint is refused.

**Fix.** The savepoint has the names of finished operators. If a table has one source, which has finished, its scans are planned without pruning.

The bug remains if the job also reads that table with other options, so that it has several sources with or without pruning. `'scan.key-pruning' = 'false'` restores the plan.

**Tests.** `RecoveryIT.resumesUnprunedSavepointAfterKeyFilteredSourcesHaveFinished` fails without the fix. `...WithFinishedSourcesThatHaveDifferentOptions` is the expected failure.
