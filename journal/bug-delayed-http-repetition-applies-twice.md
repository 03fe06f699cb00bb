# A delayed HTTP repetition applies twice

Status: open.

An independent tester (a model) of sessions and idempotency keys found it. With the default `session.timeout` of 600 s, a keyed increment was repeated after 595 s through a node that was paused for 40 s. The response was 200 with a new offset, instead of the stored result or 504.

`WriteQueue` dates the call from the gateway's submission, so the fix for [delayed repetitions](bug-delayed-repetition-applies-twice.md) does not count the time before the gateway reads the request. A fix could date a forwarded write from the start of a recent stall of the process. A delay in the network needs a timestamp from the HTTP client.

Set `session.timeout` above the repetition interval plus the longest delay.

`ExpiryScenarioTest.repetitionThroughPausedGatewayDoesNotApplyTwice` is expected to fail. The simulator has no HTTP listener, so the test makes the calls of `WriteRoutes` on a paused client. A fix in the HTTP layer must adapt it.
