# A delayed HTTP repetition applies twice

Status: fixed.

An independent tester (a model) of sessions and idempotency keys found it. With the default `session.timeout` of 600 s, a keyed increment was repeated after 595 s through a node that was paused for 40 s. The response was 200 with a new offset, instead of the stored result or 504.

**Cause.** The call was dated from the gateway's submission, so the fix for [delayed repetitions](delayed-repetition-applies-twice.md) did not count the time before it.

**Fix.** The gateway dates a call from the reading of its head, less the time for which its event loops stalled just before. That also counts a slow body and the opening of the table.
A request that the network holds back for longer than the margin has [not reached](unreached-repetition-applies-twice.md) the cluster, and stays open there.

**Test.** `HttpRepetitionIT.repetitionThroughPausedGatewayDoesNotApplyTwice` replaces the simulated test, which had no HTTP listener.

**Cost.** For about 2 s after a stall that exceeds the margin, a new key through that node can get status 504 without effect.
