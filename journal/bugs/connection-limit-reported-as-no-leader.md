# At the connection limit, scans blamed a missing leader

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** Scans and streams failed with "had no reachable leader", and without the cause.
- **Cause:** They discarded the reason of each failed attempt.
- **Fix:** The message ends with the client's last failed attempt. A write still reports only its last error, which may be a redirection.
- **Test:** `ClientLifecycleIT.scanNamesTheConnectionLimit` fails without the fix. The original case passes on real processes.
- **Cost:** None.
