# After a restore of unaligned state, a union of joins can lose an updated row

Status: fixed. Outcome: refused.

A union of updates needs Flink's materializer and aligned exactly-once checkpoints, with which it is right. See [plan admission](../flink-plan-admission.md), `PlanAdmissionIT.refusesSettingsThatLoseOrRepeatRetractions` and `RetractionIT.resumedUnionOfJoinsKeepsRowsThatOvertakeRetractions`.

The rest of this file describes release 0.3.0.

**Found** by the developer (a model) of the [fix for reordered updates](flink-union-of-joins-loses-updated-rows.md), as its remainder, and reproduced in a unit test. A union of parallel joins with `table.exec.sink.upsert-materialize` = `NONE` restores the state of a job with no or `AT_LEAST_ONCE` checkpoints. A row is lost if its join key changes, the written values stay the same, and the new row overtakes the retraction. It is also lost if the join key changes twice, and the last row overtakes the one before it.

**Cause.** Such state can contain rows that the replay repeats or replaces, so a retraction also removes the older rows of its branch. In both cases, one of those is the current row.

**Further triggers.** An independent tester (a model) of the Flink fixes showed the first two on real processes. The other two are by reading.

| Trigger | Cause (by reading) |
|---|---|
| Rows are inserted and updated once while a job without checkpoints is stopped. 350 and 380 of 2,000 were missing | In a backlog, the new row overtakes both the insert and its retraction, whatever the time between the writes |
| A job with exactly-once checkpoints resumes a savepoint of build 4e0750cc, and each join key changes once. 492 and 516 of 2,000 rows were missing, and none with `ON CONFLICT DO DEDUPLICATE` | The savepoint has no entry for the old row, so its late retraction removes the most similar row, the new one. No fix was attempted |
| Without aligned checkpoints, the branch also has a lookup join or a filter on the time. No restore is needed | Its retractions always remove the older rows, because [one can be outdated](flink-union-restores-outdated-row.md) |
| Without aligned checkpoints, the branch's only join is a temporal one, and any update is reordered. No restore is needed | Each new row replaces the old one, because such a join can lose a retraction or have none |

**Why the sink cannot decide.** With the row A in the state, `+A, -A` is either a replayed insert and a delete, or a reordered update with equal values. With B in the state, `+C, -C` is either a replay with another intermediate result and a delete, or an outdated row that B has overtaken. The first readings need a delete, and the second ones forbid it.

**Attempts.**

| Option | Result |
|---|---|
| An exact multiset | [Kept deleted rows](flink-at-least-once-union-keeps-deleted-rows.md) on real processes |
| Replacing a branch's row by each new one | Lost a row at any reordered update, on real processes |
| Replacing only the restored rows | Rejected by reading: a restored join emits a row once for each replayed side, so both duplicates can follow the restore |

**Not tried.** Recording each row's join subtask would separate the readings until the job is rescaled. A stop with a savepoint could mark its state as free of duplicates, unless an operator is asynchronous.

**Test.** `UnionRowsTest.twoReorderedUpdatesKeepNewestRowAfterReplay` and `reorderedUpdateKeepsRowAfterUpgrade` are the expected failures.

Under load and after a restore without exactly-once checkpoints, an independent tester (a model) also saw branches with an aggregate, Top-N or deduplication lose rows: 21 to 245 of 1,500 keys. In one run without checkpoints, a Top-N kept three deleted rows, which was not diagnosed.
