# An idle cluster restored old rows from an outdated copy of the store

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** With a stale mount on one node, the restored table had 100 of its source's 200 rows.
- **Cause:** The cluster had had no commit since the copy was made, so the copy counted as current.
- **Fix:** A restore advances the generation before it looks for its source.
- **Test:** `ExternalRestoreScenarioTest.restoreIgnoresCopyOfStoreThatLacksNewestCommits`.
- **Cost:** A restore of another cluster's table [starts only on a writable store](unwritable-store-refuses-restore.md).
