# A repetition that reaches no leader does not renew its key

Status: ended. Outcome: refused.

**Ended by** [timed keys](../timed-idempotency-keys.md). A key states its creation time, and a bucket does not evaluate an unknown key at or below its horizon. The late repetition gets an unknown outcome without effect. The argument below, that no fix exists, assumed keys without a time. `IdempotencyScenarioTest.repetitionThatReachesNoNodeDoesNotApplyTwice` checks it.

The rest of this file describes release 0.3.0.

A developer (a model) found it while fixing [refused repetitions](refused-repetition-applies-twice.md). A client is cut off while the bucket serves. Its repetitions follow each other within `session.timeout`, and all time out.
The key expires, and the first repetition that arrives applies the write again. A call that gives up within a leaderless time of under 20 s does not count either. Nor does an HTTP request that the network holds back for longer than the margin, since it carries no time of sending.

No fix is possible with bounded memory. The bucket sees the same requests as if the key had been unused, and the last call may come from another process that knows nothing of the earlier ones.
A second developer (a model) checked this: the silence can have any length, and afterwards the bucket must refuse this key but apply a new one, so it must remember every key forever.
A client that carried the start of a failed call over to the next would help only within one process, and would give unknown outcomes to new keys after any long partition.

Set `session.timeout` above the longest time for which an application repeats a write without an answer.

`IdempotencyScenarioTest.repetitionThatReachesNoNodeKeepsItsKey` is expected to fail.
