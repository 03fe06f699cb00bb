# A purged table acknowledged a write

Status: fixed.

Found by an independent tester (a model) of recovery.

**Symptom.** After an acknowledged `drop --purge` of a bucket that could not commit, a host returned with a disk from before the drop, was elected, and acknowledged a write.

**Cause.** For such a purge, a mark on every host replaces the fence. The hosts that still had the mark voted for the one that had forgotten it.

**Fix.** A vote carries the mark, and the candidate adopts it before it counts the vote. A restarted host must win an election to serve, and every majority includes a host that remembers.
Refusing the vote instead would leave the bucket without a leader if that host has the longest log.

**Test.** `DropScenarioTest.hostThatForgetsAnUnfencedPurgeLearnsOfItFromItsVoters` failed before the fix. The reproduction passes.

**Cost.** One byte per vote, in version 3 of the replication protocol.
