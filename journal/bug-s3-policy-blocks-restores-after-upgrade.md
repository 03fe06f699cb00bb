# An S3 policy of prefixes blocks restores

Status: open.

- **Found by** an independent tester (a model) of the operator's tools.
- **Trigger:** An S3 policy allows only the prefixes of earlier releases.
- **Symptom:** Restores fail with 403.
- **Cause:** `HistoryStore.isUnregistered` reads that new prefix.
- **Test:** None yet.
