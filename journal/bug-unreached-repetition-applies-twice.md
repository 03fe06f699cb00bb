# A repetition that reaches no leader does not renew its key

Status: open.

A developer (a model) found it while fixing [refused repetitions](bug-refused-repetition-applies-twice.md). A client is cut off while the bucket serves. Its repetitions follow each other within `session.timeout`, and all time out.
The key expires, and the first repetition that arrives applies the write again. A call that gives up within a leaderless time of under 20 s does not count either.

No fix is possible with bounded memory. The bucket sees the same requests as if the key had been unused, and the last call may come from another process that knows nothing of the earlier ones.
Set `session.timeout` above the longest time for which an application repeats a write without an answer.

`IdempotencyScenarioTest.repetitionThatReachesNoNodeKeepsItsKey` is expected to fail.
