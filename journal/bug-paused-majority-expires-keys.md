# Repeated keys expire while a majority is paused

Status: open.

An independent tester (a model) of sessions and idempotency keys found it. With `session.timeout=60s`, two of three nodes were paused for 74 s while keyed writes were repeated and failed. The two resumed while the third restarted. In five runs, 5 to 36 of 100 writes then applied twice.

The cause, from reading the code: `Bucket` sets `leaderlessSinceNanos` when it notices the loss of its leader. A paused node notices it on resuming, so `followsOutage` is false although its keys have aged. A fix could measure from the last contact with a leader.

Set `session.timeout` above the longest outage.

`ExpiryScenarioTest.repetitionThatFailsWhileMajorityIsPausedKeepsItsKey` is expected to fail.
