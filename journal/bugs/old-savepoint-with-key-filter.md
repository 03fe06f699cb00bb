# A savepoint of 0.2.0 with a key filter could not resume

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. Flink could not map the state of a job that scans one table with and without a filter on its key.

**Cause.** Key pruning made two sources of the two scans, which changed the generated operator ids.

**Fix.** The planner's factory reads the savepoint's metadata, and prunes only if a source in it had a key filter. A client that cannot read the savepoint logs a warning, and needs `'scan.key-pruning' = 'false'`.

**Tests.** `RecoveryIT.resumesSavepointsOfPlansWithoutPushdown` fails without the fix, on a savepoint that 0.2.0 wrote. The reproduction resumes with the documented `'sink.buffering' = 'none'`, and its sink is correct.

**Cost.** A source that is added to such a resumed job reads all buckets, unless it sets the option.
