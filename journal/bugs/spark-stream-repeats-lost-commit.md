# A Spark stream repeated the changes of a lost commit

Status: fixed.

- **Found by** a developer (a model), on real processes, from a tester's lead.
- **Symptom:** After a batch read of a commit whose head was then lost and repaired, a stream from the next millisecond returned that commit's changes again. Time travel to that millisecond omitted them.
- **Cause:** The repair continues an earlier head, and appends the lost commits' changes with its own time.
- **Fix:** The lost times are unknown, so no exact answer exists. An unreadable `replace` snapshot precedes the repair. A stream that starts at a time between the earlier head and the repair opens it and fails, as does time travel. A stream from an earlier commit skips it, and gets each change once.
- **Test:** `LostHeadStreamScenarioTest` fails without the fix. The original case passes on real processes.
- **Cost:** If the repair finds no earlier head, a stream without a start time fails too. A head can have a snapshot with an empty `manifestList`.
