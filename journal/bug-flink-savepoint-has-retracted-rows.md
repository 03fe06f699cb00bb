# An earlier release's savepoint has retracted rows, which returned after a delete

Status: fixed.

**Found** by a developer (a model), on real processes with the strategies `LEGACY` and `MAP`. Under build 4e0750cc, a join with `ON CONFLICT` selects the metadata timestamp, and a row is updated. After the upgrade the row is deleted, and the sink returns to its value before the update. Rows without such an update are deleted.

**Cause.** That build's materializer dropped each retraction with another timestamp, so its state has rows that have left the result. The savepoint does not say which, so no right result is possible.

**Fix.** If such a query resumes an earlier release's savepoint, `RestoredRows` marks all but the last row of each key. The job fails with advice before a retraction would write a marked row, or would remove one instead of an equal last row.
Rows that the earlier release has wrongly left in the table stay there, like its other wrong results.

**Other attempts.** Both were rejected by reading.

| Option | Result |
|---|---|
| Keeping only the last row of each key | Loses rows if several have one key |
| Refusing state in which a key has several rows | Also stops jobs that never retract one |

**Test.** `UnsafeOptionsIT.jobFailsBeforeRowReturnsThatEarlierReleaseKept` takes its savepoint with Flink's unchanged materializer, and failed without the fix. On real processes with RocksDB, a savepoint of build 4e0750cc resumed, and the job failed at the delete of the updated row.

**Cost.** A job whose marked rows are all in the result fails too. See also the [cost of the marks](bug-flink-edited-conflict-clause-keeps-deleted-rows.md).
