# Flink refused three kinds of savepoint

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, as regressions. A sink had `sink.buffering` = `none`, with full operator names or with a second sink of its table. Or an earlier release's job had a shared watermarked scan and `ORDER BY` with `LIMIT`.

**Cause.** The planner chooses the savepoint's plan by its operator names. It knew only their short form, took any sink's buffer for this sink's, and did not know that `SortLimit` ignores watermarks.

**Fix.** Both forms are matched, also for finished sources. A sink whose `none` acts as `retractions` names an operator `RetractingInput`, which leaves its id unchanged. Without that name, the buffer is kept only if every sink of the table had one.

**Tests.** `UnsafeOptionsIT.sinkWithoutBufferingResumesSavepointWithDetailedOperatorNames`, `SavepointsTest` and `RecoveryIT.resumesSavepointOfSharedScanWithLimit`. `sinkWithoutBufferingResumesBesideOtherSinkOfItsTable` guards the new name.

**Cost.** None.
