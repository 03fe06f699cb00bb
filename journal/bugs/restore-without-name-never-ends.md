# A restore that lost its name before a forced recovery never ended

Status: fixed.

- **Found by** seed 80000745 of the simulator, on `707d6a1c`.
- **Symptom:** Another call created a table with the name of a running restore, and the controller's majority was then declared lost. The restore failed with "already exists" every second, kept its pin, and its caller got no result.
- **Cause:** A forced recovery renews the restore's base version, so the check for a changed name missed the earlier creation. The failed creation then counted as temporary.
- **Fix:** The restore also ends if another table has its name, in any letter case; an independent tester (a model) showed that the first version missed `COPY` for `copy`. One that is already stuck ends at its next attempt.
- **Test:** Both cases of `PreparingRestoreScenarioTest.restoreThatLostItsNameBeforeForcedRecoveryEnds` were seen to fail without their part of the fix. The seed passes on its commit with the fix.
- **Cost:** None. Since the recovery hides earlier attempts, the caller gets an unknown outcome that names the conflict, and only after its timeout.
