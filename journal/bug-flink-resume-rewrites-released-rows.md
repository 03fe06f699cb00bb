# A resumed sink repeats its last interval

Status: open.

- **Found by** an independent tester (a model) of the connectors.
- **Trigger:** Another writer changes rows between a Flink job's stop-with-savepoint and its resumption.
- **Symptom:** The job's last checkpoint interval overwrites them.
- **Cause:** `CheckpointBuffer` releases its rows after the snapshot, so the savepoint still holds them.
- **Test:** `SinkRecoveryIT.resumedJobKeepsUpdateThatFollowedItsStop`.
