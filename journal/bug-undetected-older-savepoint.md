# A sink does not revert its later rows for some older savepoints

Status: open.

- **Found by** the developer (a model) of the [rollback](bug-resumed-savepoint-keeps-join-rows.md).
- **Symptom:** A job resumes from a savepoint that is not its newest state, and the rows that it wrote later are not reverted. Those that the replay does not write or retract stay. It happens if an earlier release took the savepoint, or if 256 other sinks have evicted the writer from a bucket.
- **Cause:** The rollback needs the sink's offsets in the savepoint, and the bucket's record of the writer's changes. One of them is missing.
- **Possible fix:** An earlier release recorded neither, so its older savepoint cannot be distinguished from its newest, which must resume. An evicted writer could fail if the bucket has changed since its offsets, also where those changes are another writer's. That is untried.
- **Test:** `RecoveryIT.savepointOfEarlierReleaseRevertsLaterResults` and `SinkRecoveryIT.olderSavepointOfEvictedWriterRevertsLaterJoinResults` are expected to fail. Both check the table at the job's start.
