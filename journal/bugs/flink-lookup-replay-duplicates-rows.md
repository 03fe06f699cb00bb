# A failover left the results of earlier lookups in the sink

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. A job with a looked-up column in its sink's key had 1,601 rows for 1,000 orders.

**Cause.** `auto` waited for checkpoints only after operators that merge channels. A replay also repeats lookups, and can then emit other keys.

**Fix.** `auto` chooses `checkpoints` after a lookup join or a built-in function of the time or of random numbers, which it finds in the planner's operator descriptions. It does so for an insert-only input too,
where an explicit `checkpoints` is no longer ignored. A user's own nondeterministic function is not visible there, and needs that setting.

**Tests.** `RetractionIT.failoverLeavesNoRowOfEarlierLookup` fails without the fix. The reproduction passes. The built-in functions have no test.

**Cost.** Such a job's latency is its checkpoint interval, even if its keys are deterministic. Its savepoints of build 4e0750cc need the earlier `sink.buffering`.
