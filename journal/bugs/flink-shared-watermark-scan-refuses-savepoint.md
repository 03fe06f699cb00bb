# An earlier release's savepoint is refused if the job reads a watermarked table twice

Status: reclassified. Outcome: refused.

State from before 0.3.0 is refused by rule, and the option for its plan is gone. A job resumes its own savepoint: `RecoveryIT.resumesSavepointOfSharedScanWithWatermark`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink connector's fixes. A self-join, a union and a statement set of build 4e0750cc got "Cannot map checkpoint/savepoint state".

**Cause,** inferred. Watermark pushdown changes the plan around a shared scan, and so the operator ids. `AssignerPlaceholder` does not compensate for that.

**Fix.** A job without event-time operators is fixed. The operator names in its savepoint show Flink's assigner, and it is planned without pushdown. Its source fails at the start if an operator does use watermarks.

A job with event-time operators can still be refused. Undoing the pushdown there is worse: [windows would silently drop rows](watermark-drops-other-buckets.md).

**Tests.** `RecoveryIT.resumesSavepointOfSharedScanWithoutWatermarkPushdown` fails without the fix. `resumesSavepointOfSharedScanWithEventTimeWindow` is the expected failure.

**Cost.** An earlier release's job that calls `CURRENT_WATERMARK` needs `'scan.watermark-pushdown' = 'true'`.
