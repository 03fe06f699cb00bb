# A restore that kept failing uploaded garbage without limit

Status: fixed.

Found by an independent tester (a model) of the fixes of restores and purges.

**Symptom.** S3 refused one source file with status 403. The copy of a 4.3 MB table had 95 MB after 60 s.

**Cause.** Each attempt uploaded the earlier files under new names, and a preparing restore has no collection.

**Fix.** A copy task that fails before it writes its checkpoint deletes its own uploads. If the store refuses that too, it logs a warning, and they stay until the copy is collected or purged.

**Test.** `PreparingRestoreScenarioTest.failedAttemptsDeleteTheirUploads` failed before the fix. The reproduction passes, with 2.2 MB after 60 s.

**Cost.** One deletion per failed task. Each retry still repeats that task's transfers.
