# A stream of history hung after an `Error` in the client

Status: fixed.

- **Found by** an independent tester (a model) of the server.
- **Symptom:** After one `OutOfMemoryError`, `nextChange` returned null without end.
- **Cause:** The reading task did not catch it, so its worker stayed busy.
- **Fix:** An `Error` in the task or in its result's handling fails the stream.
- **Test:** `ClientLifecycleIT.streamOfHistoryFailsAfterError` fails without the fix. The original case passes on real processes.
- **Cost:** None.
