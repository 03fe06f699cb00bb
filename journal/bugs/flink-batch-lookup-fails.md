# A batch lookup join threw a `NullPointerException`

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, with a lookup join between broadcast joins or scalar subqueries. Build 4e0750cc has it too.

**Cause.** Flink 2.3 merges the asynchronous join into a multiple-input operator, which gives it no mailbox executor.

**Fix.** Planning such a lookup sets `table.optimizer.multiple-input-enabled` to `false`. If the user has enabled it, the lookups are synchronous instead.

**Other attempts.** Synchronous lookups in all batch jobs would be about 80 times slower.

**Test.** `UnsafeOptionsIT.batchLookupJoinRunsBetweenBroadcastJoins`.

**Cost.** The option stays set in that session, whose later batch queries lose that optimization.
