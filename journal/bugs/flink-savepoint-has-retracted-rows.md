# An earlier release's savepoint has retracted rows, which return after a delete

Status: fixed. Outcome: refused.

State without a fingerprint is refused if the plan has a materializer. See [saved state](../flink-saved-state.md) and `RecoveryIT.savepointsOfPreviousReleaseResumeUnlessTheSinkHoldsRows`.

The rest of this file describes release 0.3.0.

**Found** by a developer (a model), on real processes with the strategies `LEGACY` and `MAP`. Under build 4e0750cc, a join with `ON CONFLICT` selects the metadata timestamp, and a row is updated. After the upgrade the row is deleted, and the sink returns to its value before the update. Rows without such an update are deleted.

**Cause.** That build's materializer dropped each retraction with another timestamp, so its state has rows that have left the result. The savepoint does not say which.

**Attempts.** The first two were rejected by reading.

| Option | Result |
|---|---|
| Keeping only the last row of each key | Loses rows if several have one key. A row that was deleted before the savepoint still stays. |
| Refusing state in which a key has several rows | Also stops jobs whose state is right, and misses the deleted rows |
| Marking all but the last restored row of each key, and failing the job before a retraction exposes one | Implemented and [reverted](flink-restored-row-marks-break-correct-jobs.md). It turned this bug into a job failure, but also failed correct jobs at their first update. |

**Not tried.** Keeping only the last row if the sink's key has the primary key of each input that can multiply rows.

**Test.** `UnsafeOptionsIT.rowWhoseRetractionWasDroppedBeforeSavepointDoesNotReturn` is expected to fail.
