# After a restart of all replicas, waiting writes with new keys get an unknown outcome

Status: ended. Outcome: right.

**Ended by** [timed keys](../timed-idempotency-keys.md). The bucket compares the time that the key states with its horizon, and estimates no age. A new key is evaluated however long its call waited, up to `session.timeout` after its creation. `ExpiryScenarioTest.newKeyWhoseCallWaitsForRestartApplies` and `newKeyWhoseCallWaitsForPartitionApplies` pass unchanged.

The rest of this file describes release 0.3.0.

- **Found by** an independent tester (a model) of the core. It is a regression from the fix for [delayed repetitions](delayed-repetition-applies-twice.md).
- **Symptom:** With `session.timeout=20s` and some expired keys, a one-node cluster restarted in 5 s. About 45 of 800 writes with new keys failed with an unknown outcome, without effect, and so did their repetitions.
- **Cause:** The key clock resumes at its last logged value, so it omits the downtime. `KeyExpiry.isBeforeHorizon` subtracts the call's real age from it, so a call that waited for longer than the margin seems to precede the horizon.
- **Other triggers:** Any call that waits for longer than the margin while keys expire, as in a partition. Also an HTTP request behind a [gateway's stall](pipeline-accumulates-stalls.md) or [slow requests](queued-repetition-applies-twice.md) of half the margin.
- **Possible fix:** Adding the downtime by the wall clock was rejected: a clock that jumps ahead would let a delayed repetition apply twice. A client could instead state a value of the key clock that it received before the call began. That needs a protocol change, is untried, and would not help a client that starts during the downtime.
- **Also rejected:** The call's wall-clock stamp fails in the same way for a client whose clock is ahead. A margin of at least 30 s would keep keys 2.5 times as long at `session.timeout=20s`, and lower the key rate accordingly.
- **No complete fix:** A second developer (a model) compared a new key that waits 10 s for a reboot with a repetition that waits 10 s in a partition, while its key expires and the node then reboots at once.
  The logs and the requests are the same, and only wall clocks differ. So the bucket must remember expired keys for as long as any call can wait, and `requestTimeout` has no maximum.
- **Not built:** Keeping the ids of expired keys for 30 s would cover the default `requestTimeout`. The machine's monotonic clock would measure a downtime without a reboot. Each changes a stored format, and leaves the bug open.
- **Tests:** `ExpiryScenarioTest.newKeyWhoseCallWaitsForRestartApplies` and `newKeyWhoseCallWaitsForPartitionApplies` are expected to fail.
- **Not undone,** because the bug that the earlier fix removed applied writes twice.
