# After an outage, idempotency keys fill their table, and new keys are refused

Status: ended. Outcome: right.

**Ended by** [timed keys](../timed-idempotency-keys.md). Repetitions no longer renew a key, so an outage restarts no timeout, and no limit refuses a new key: older ones move to disk, and are forgotten early if that is full. A restart still delays the expiry by up to one timeout, which costs only disk space. `ExpiryScenarioTest.loadWithinKeyLimitContinuesAfterOutage` passes with its load unchanged.

The rest of this file describes release 0.3.0.

An independent tester (a model) of the operator's tools found it, with a full stop of 20 s under a keyed load at 80% of the limit. Once the table was full, every new key was refused, for up to `session.timeout` and its margin after the outage.
The refused writes have no effect. Repetitions and writes without a key work.

**Cause.** A repetition that fails during an outage counts as a use, and the bucket cannot know which keys were repeated. So [all keys count as used](handover-after-outage-expires-keys.md) at its end, and a steady load needs twice its usual space.
The same follows [a stall of 10 s](paused-majority-expires-keys.md) with a gap in the log, [a declared loss](epoch-entry-hides-outage.md), and [an election without a verified time](future-timestamps-hide-outage.md), which cannot rule out an outage.

**Fixed part.** [A pause of one node](pause-suspends-key-expiry.md) no longer counts if another leader served meanwhile.

**Why the rest stays.** These options were rejected by reasoning, and not built:

- Extending each key's timeout by the length of the outage applies writes twice. A key with 1 s left may be repeated at the end of an outage of 20 s, and again almost a whole timeout later.
- Twice the space for one timeout would exceed the keys' share of `memory.budget` and `wal.max-size`, and reserving it would halve the limit.
- No bounded space suffices in general. If outages follow each other within the timeout, any key may have been repeated in each, so none may ever expire.

**Untried.** Doubling only a bucket's own limit would cover one outage where its shard has spare memory and WAL. It enlarges snapshots, whose size is limited too.

Keep the keyed load below half of the [limits](../../docs/reference/limits.md), with more buckets or memory, or a shorter `session.timeout`.

**Test.** `ExpiryScenarioTest.loadWithinKeyLimitContinuesAfterOutage` is expected to fail.
