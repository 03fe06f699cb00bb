# An election ended a restore that waited for tiering

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history, by reading; a developer (a model) reproduced it in the simulator.
- **Symptom:** The client exited while its restore waited for the source's changes, and the controller's leader changed. No table was created.
- **Cause:** The controller recorded a restore only with its restore point.
- **Fix:** It first records the request, which a new leader resumes. A failure is reported only after the request is discarded, so that a refused restore never starts later.
- **Test:** `LiveRestoreScenarioTest.restoreThatAwaitsTieringSurvivesItsClientAndRestart` fails without the fix. `restoreFailsIfChangesCannotBeTiered` covers the refusal.
- **Cost:** One more entry in the controller's log per restore. A forced recovery discards the requests, and `list-restores` does not show them.
