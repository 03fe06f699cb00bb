# A drain stalls writes during a blob outage

Status: fixed. The [wait of a new replica](new-leader-writes-before-history-check.md) introduced it.

- **Found by** an independent tester (a model) of that change.
- **Symptom:** MinIO is paused, the controller's leader restarts, and a node is drained. The longest write took 4.8 s instead of 0.2 s, and 0.9 s with MinIO killed. No write failed.
- **Cause:** A new replica that leads takes no write until it knows the end of history, its read has failed, or it is 5 s old. Neither the new controller leader nor the store can answer.
- **Fix:** The move waits instead of the writes. A learner reports `DEGRADED` for as long as it would delay writes, so it is not promoted, and the former replica keeps serving. The wait of a new leader stays, since it keeps a conflicting bucket from acknowledging writes. It now also covers the local comparison of a replica that learned the end of history before it had copied the log.
- **Failed attempt:** With only that change, a drain in a healthy cluster took 25 s instead of 6 s, since each learner waited for the next poll. A learner therefore asks the controller at once, and the drain takes 6 s again.
- **Limit:** A replica that replaces a missing voter is promoted without this wait, so writes can still wait if it has to lead in its first 5 s.
- **Test:** `LogBehindHistoryScenarioTest.drainDelaysNoWriteDuringBlobOutageAfterControllerRestart` was an expected failure. In the reported case on real processes, the longest write took 0.13 s.
- **Cost:** One call to the controller per move. If neither the controller nor the blob store answers, each move takes 5 s longer.
