# A backup kept the damaged copy of repaired metadata

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** If a backup ran between the damage and its repair, later backups to that location could not be restored.
- **Cause:** The [repair](lost-metadata-is-not-repaired.md) uploaded cached objects under their old names, and a backup replaces no object.
- **Fix:** A commit then gives them new names.
- **Test:** `DamagedChangelogScenarioTest.cachedMetadataIsRepairedUnderNewNames`.
- **Cost:** A renamed range index ends its segment's compaction. An election between the upload and that commit leaves the old name.
