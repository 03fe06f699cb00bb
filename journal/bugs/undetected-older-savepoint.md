# A sink does not revert its later rows for some older savepoints

Status: fixed. Outcome: refused.

State from before 0.3.0 is refused. See [saved state](../flink-saved-state.md) and `RecoveryIT.savepointsOfEarlierReleasesAreRefused`.

The rest of this file describes release 0.3.0.

- **Found by** the developer (a model) of the [rollback](resumed-savepoint-keeps-join-rows.md).
- **Symptom:** A job resumes from a savepoint that is not its newest state, and the rows that it wrote later are not reverted. Those that the replay does not write or retract stay. It happens if an earlier release took the savepoint, or if 256 other sinks have evicted the writer from a bucket.
- **Cause:** The rollback needs the sink's offsets in the savepoint, and the bucket's record of the writer's changes. One of them is missing.
- **Partial fix:** A bucket stores the end of its evicted writers' changes. If that is beyond the savepoint's offset, an evicted sink fails at its start with the alternatives. That can also refuse its newest savepoint, which then needs `'sink.rollback' = 'false'`.
- **What remains:** An earlier release recorded neither, so its older savepoint cannot be distinguished from its newest, which must resume.
- **Other attempts:** A writer id from the names of the savepoint's state handles would detect a second resumption. It failed on 0.2.0, whose sink has no state.
- **Test:** `SinkRecoveryIT.olderSavepointOfEvictedWriterIsRefused` covers the fix. `RecoveryIT.savepointOfEarlierReleaseRevertsLaterResults` is expected to fail.
