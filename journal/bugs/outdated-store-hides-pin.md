# A purge missed another cluster's pin in an outdated copy of the store

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** A purge deleted files that another cluster's restored table still borrowed.
- **Cause:** The controller's leader read the pins in its copy, and another node deleted in the real store. Only commits advanced the generation, so an idle cluster took the copy for current.
- **Fix:** `PurgeTask` reads the pins in the store in which it deletes, as collection does. The leader advances the generation before it releases a restore's pins, unless the store refuses writes: a full one must stay purgeable.
- **Test:** `ExternalRestoreScenarioTest.purgeTaskKeepsFilesWhosePinTheLeaderHasMissed`.
- **Cost:** One request per purge, and one generation per release.
