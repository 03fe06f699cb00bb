# A stream from a time started seconds early

Status: fixed.

- **Found by** an independent tester (a model) of the record of requests, and one of the clients.
- **Symptom:** While commits stalled, `changes --from T` delivered changes from 4 s before T, which `scan --as-of T` had too.
- **Cause:** The search saw only applied entries, and returned their end although earlier timestamps were in flight.
- **Fix:** If the last applied timestamp is before T and the log has unapplied entries, the leader first commits an entry. Doing so always was rejected, because it would write to every idle bucket.
- **Test:** `StreamTimeScenarioTest` fails without the fix. Both original cases pass on real processes.
- **Cost:** A stream from a very recent time opens one commit later, and waits while commits stall.
