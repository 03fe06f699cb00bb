# Repeated keys expire while a majority is paused

Status: fixed.

An independent tester (a model) of sessions and idempotency keys found it. With `session.timeout=60s`, two of three nodes were paused for 74 s while keyed writes were repeated and failed. The two resumed while the third restarted. In five runs, 5 to 36 of 100 writes then applied twice.

**Cause.** A paused replica noticed the loss of its leader only on resuming, so it saw no outage although its keys had aged. A paused leader had the same fault: it expired the keys as soon as it resumed.

**Fix.** Each shard detects from a late timer that it has not run for 10 s. All keys, and those of a declared loss, then count as used: at once where it leads, and otherwise when it is elected before a later entry, or within 20 s of the stall [if the log has a gap](pause-suspends-key-expiry.md).
The last contact with a leader would be no evidence, because a resumed node reads old heartbeats from its sockets.

**Tests.** `ExpiryScenarioTest.repetitionThatFailsWhileMajorityIsPausedKeepsItsKey` and `repetitionThatFailsWhileAllNodesArePausedKeepsItsKey`.

**Cost.** After such a stall, keys stay up to twice as long.
