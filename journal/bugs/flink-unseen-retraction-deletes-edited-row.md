# The retraction of an unseen row deletes the row of another, edited statement

Status: fixed. Outcome: refused.

Such a statement set is refused, and so is the state of an edited union. See [saved state](../flink-saved-state.md) and `UnsafeOptionsIT.unionWithSourceFromLatestThatResumesWithEditedBranchIsRefused`.

The rest of this file describes release 0.3.0.

**Found** by a developer (a model), by reading. Two statements of one sink read different tables, one without a snapshot. The other writes a key, and is edited. After the resumption, the first retracts a row of that key that precedes the job. The key is deleted.

**Cause.** The state did not say which statement an edited one has become, so its rows matched every statement's retractions.

**Partial fix.** The buffer stores, for each branch id, the ids of the last job that had it. Those statements are not its edited form, so their retractions leave its rows, unless they can take another branch than their row.

**What remains.** Both statements are edited in one resumption. Both ids are then new, and statements can also be reordered, so nothing identifies the successor. So it is if one is edited to read another column of a source that both share. By reading, with a shared writer an update then also removes the other statement's row of its key.

**Other attempts.** Requiring equal values [kept all deleted rows of an edited statement](flink-edited-expression-keeps-deleted-rows.md), which is worse. Failing at such a retraction would stop every job whose statements share a source and are edited.

**Tests.** `retractionOfUnseenRowKeepsRowOfOtherEditedStatement`, in `UnsafeOptionsIT` and `UnionRowsTest`, failed without the fix. `UnionRowsTest.retractionOfUnseenRowKeepsOtherRowIfBothStatementsWereEdited` is expected to fail.

**Cost.** A list of ids for each version of a statement, in operator state.
