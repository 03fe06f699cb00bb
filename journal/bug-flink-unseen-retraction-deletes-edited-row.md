# The retraction of an unseen row deletes the row of another, edited statement

Status: open.

**Found** by a developer (a model), by reading, and shown in a unit test only. Two statements of one sink read different tables without a snapshot. One writes a key, and is edited. After the resumption, the other retracts a row of that key that precedes the job. The key is deleted.

**Cause.** The state does not say which statement an edited one has become, so its rows match every statement's retractions.

**Other attempts.** Requiring equal values [kept all deleted rows of an edited statement](bug-flink-edited-expression-keeps-deleted-rows.md), which is worse. Storing the job's branch ids in its state would identify the unedited statements; that was not tried, for lack of time.

**Test.** `UnionRowsTest.retractionOfUnseenRowKeepsRowOfOtherEditedStatement` is expected to fail.
