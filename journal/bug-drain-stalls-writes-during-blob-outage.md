# A drain stalls writes during a blob outage

Status: open. No fix has been tried. The [wait of a new replica](bug-new-leader-writes-before-history-check.md) introduced it.

- **Found by** an independent tester (a model) of that change.
- **Symptom:** MinIO is paused, the controller's leader restarts, and a node is drained. The longest write took 4.8 s instead of 0.2 s, and 0.9 s with MinIO killed. No write failed.
- **Cause:** A new replica that leads takes no write until it knows the end of history, its read has failed, or it is 5 s old. Neither the new controller leader nor the store can answer.
- **Why it stays:** Without the wait, a conflicting bucket acknowledges writes that are later discarded. A fix would pass the former leader's comparison on with the leadership, which changes the protocol.
- **Test:** `LogBehindHistoryScenarioTest.drainDelaysNoWriteDuringBlobOutageAfterControllerRestart` is expected to fail.
