# A join resumed from an older savepoint kept rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. All 1,000 rows that the job had written after the savepoint stayed, although they had left the result.

**Cause.** The sink assumed that no replay starts before the newest checkpoint. This replay emitted neither the rows nor their retractions.

**Fix.** The sink reverts those changes from the changelog before it starts (`TableRollback`). Its state has its end offsets, and each bucket records the writer's last consecutive changes and the checkpoint that contains them.
If another writer's changes are among or after them, they cannot be attributed, and the job fails at its start with the alternatives.

It [cannot detect](undetected-older-savepoint.md) an older state if an earlier release took the savepoint, which has no offsets, or if 256 other sinks have evicted the writer from the bucket.

**Other attempts.** The first version stored only the offsets of acknowledged changes. By reading, a replayed delete gets none, so the next restore would have reverted the original delete. The offsets now start at the ends of the buckets.

**Tests.** `SinkRecoveryIT.olderSavepoint...` (two tests) fail without the fix; `newestSavepointKeepsTheRowsThatItsCompletionReleased` guards against a needless rollback. The reproduction passes with 0 rows.

**Cost.** Readers see the table go back. One subtask reverts, and holds the changed keys of one bucket in memory.
