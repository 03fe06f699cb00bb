# The check of metadata columns accepted jobs with wrong results

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, mostly as a regression of 6824e51b. Jobs kept running, and their sinks differed from a batch run of the same query.

| Query | Symptom | Cause |
|---|---|---|
| `CAST(t AS DATE) < CURRENT_DATE` | Updates and deletes of older rows were ignored | Midnight counted as the current time |
| `MAX(t)` with mini-batches | The maximum was not raised | The local aggregate was accepted, in which an update's two images cancel each other |
| `MAX(t) FILTER (...)`, `MAX(COALESCE(x, t))` | The old maximum stayed | The fields of the clause and of the argument were not tracked |
| `MAX(t) ... WHERE`, by key columns or without groups | The old maximum stayed | A shortcut for key columns ignored the filters |

**Fix.** An upper bound is accepted only if it is not a truncated time, and the other operand is the metadata itself, not a later time that an earlier projection has derived. `CURRENT_DATE` is an inclusive bound of dates only.
A maximum accepts updates only in a one-phase group aggregate that follows projections and filters, and only while no field changes on which its groups, filters or argument depend. The shortcut is gone: it also accepted joins and windows, where an update can move a row out of its group.

**Tests.** `MonotonicityTest`, and in `UnsafeOptionsIT`: `maximumOfOffsetFailsOnlyAtUpdateOfColumnOnWhichItDepends` and `maximumOfOffsetAfterJoinFailsAtFirstUpdate`. Two phases were [accepted again later](flink-two-phase-maximum-refused.md).
Without the fix, three cases of the first fail because the job keeps running, and the second, like its former case with two phases, because the sink never gets its first row.

**Cost.** Some right jobs fail too: a maximum after a join that no update affects, and one whose filtered column changes without changing the filter's result.
