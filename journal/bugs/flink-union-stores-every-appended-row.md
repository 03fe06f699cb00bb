# A Flink union stores every row of an insert-only branch

Status: fixed. Outcome: refused.

The sink no longer stores a union's rows, and refuses `table.exec.sink.upsert-materialize` = `NONE` for updates. See [plan admission](../flink-plan-admission.md) and `PlanAdmissionIT.refusesSettingsThatLoseOrRepeatRetractions`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink fixes. An insert-only branch overwrote 10 keys, with `table.exec.sink.upsert-materialize` = `NONE` and no checkpoints. The job slowed from 40,000 to 1,600 rows/s within 48 s.

**Cause.** `UnionRows` appends each row, nothing retracts it, and each record copies the key's list. With no or `AT_LEAST_ONCE` checkpoints, this was a regression of the [fix for reordered updates](flink-union-of-joins-loses-updated-rows.md).

**Fix.** In those modes, a new row again replaces the older ones, unless its branch has a regular join, aggregate or Top-N.

**Open part.** It was shown in unit tests only. Exactly-once jobs had it before. For the three operators it remains a regression, because replacing their rows loses updates. The sink sees only the changelog mode of the whole union, so it does not know that one branch never retracts. No further fix was run.

**Tests.** `UnionRowsTest.appendedRowReplacesOlderRowsWithoutCheckpoints` failed without the fix. `appendedRowReplacesOlderRowsWithExactlyOnceCheckpoints` and `appendedRowOfJoinReplacesOlderRows` are the expected failures.
