# An earlier release's savepoint is refused if the job reads a watermarked table twice

Status: open.

**Found** by an independent tester (a model) of the Flink connector's fixes. A self-join, a union and a statement set of build 4e0750cc got "Cannot map checkpoint/savepoint state".

**Cause,** inferred. Watermark pushdown changes the plan around a shared scan, and so the operator ids. `AssignerPlaceholder` does not compensate for that.

**Fix.** None yet. `'scan.watermark-pushdown' = 'false'` resumes the savepoint. Pushdown stays the default, because without it [windows silently drop rows](bug-watermark-drops-other-buckets.md).

**Tests.** `RecoveryIT.resumesSavepointOfSharedScanWithoutWatermarkPushdown` is the expected failure.
