# A move of the blob store during a restore left manifests with the old location

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** The restore completed, but Python could not read the restored table, whose manifests named files in the old location.
- **Cause:** Only the publisher of a table detected a move. The restore's next commit recorded the new location, and so hid the move from it.
- **Fix:** A resumed restore detects the move too, and its next commit also rewrites the Iceberg tables. A table that was restored before this fix needs another restore.
- **Rejected:** A separate commit, because the restore derives each step from the commit's sequence number.
- **Test:** `MovedStoreScenarioTest.restoreRewritesManifestsOfAnotherLocation` fails without the fix. The original case passes on real processes.
- **Cost:** One more read when a restore resumes.
