# A purge that the majority had discarded deleted the table after `--lost`

Status: fixed.

Found by an independent tester (a model) of recovery.

**Symptom.** A purge timed out, and the next leader listed the table as restorable. After the others were declared lost, the old leader deleted it.

**Cause.** A forced recovery applies the survivor's uncommitted entries, and one entry was enough for a purge. The same held for the purge of a table that was still tiering, and of an aborted restore.

**Fix.** Each of them takes two entries. The second is proposed only after the request has committed, every later leader completes a request, and a forced recovery discards it.
A table that the recovered metadata has is also removed from the purged ones.

**Test.** `PreparingRestoreScenarioTest.forcedRecoveryDiscardsUncommittedPurge` failed before the fix. The reproduction passes.

**Cost.** One more controller entry per purge.
