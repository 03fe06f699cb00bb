# The retained copy of a purged source was unlisted

Status: fixed.

Found by an independent tester (a model) of the fixes of restores and purges.

**Symptom.** A restore lost its name, and its copy became a dropped table. `list-restorable` omitted it, and a restore by that name took another, empty table.

**Cause.** Only a table's publisher wrote `names/NAME/UUID`, and the copy never had one.

**Fix.** The restore registers the name before it retains the copy.

**Test.** `PreparingRestoreScenarioTest.restoreThatLosesItsNameKeepsTheRowsOfPurgedSource`, with new assertions, failed before the fix. The reproduction passes.

**Cost.** One blob request per retained copy.
