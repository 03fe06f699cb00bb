# A forced recovery hides from a restore that its name was used

Status: fixed.

- **Found by** an independent tester (a model) of [the fix for a restore that never ended](restore-without-name-never-ends.md).
- **Symptom:** During a restore, another call created and dropped a table of its name, and the controller's majority was then declared lost. The restore succeeded, although it is refused without that recovery. Both tables' rows were intact.
- **Cause:** A restore starts again after a forced recovery, with a new base version.
- **What a fix needs, not tried:** Checking the name against the survivor's record before the base version is renewed.

## Outcome

A forced recovery keeps the recorded changes of names, and a restore checks them before it renews its base version. `PreparingRestoreScenarioTest.restoreWhoseNameWasUsedBeforeForcedRecoveryIsRefused` tests it.
