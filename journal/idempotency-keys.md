# Idempotency keys across a new epoch

[Timed keys](timed-idempotency-keys.md) have replaced the waiting period, the table of blocks and the benchmark below. The rule for which results survive still holds.

## Problem

A new epoch expired every session. That is safe for an ordinary session, which can never reopen. A key's session is
different: its id is a hash of the key, and each repetition brings a fresh stamp. After `node remove --lost`, every
repeated key therefore looked new and was applied again, even when no entry had been lost.

## Design

**Which results survive.** If the log is kept, all of them, except those that came with a log reset and whose changes
never arrived. If history replaces the log, the survivor's tail may never have committed.

- Keeping every result below the end of history is wrong: history can hold another write at that offset.
- The Raft commit index is lost in a restart, and differs between replicas.
- Chosen: the next entry after a keyed write records the leader's applied index, in a few bytes. The log then proves
  by itself which keys committed. Only the last keys before the loss become unknown.

**Unknown keys.** A lost key cannot be told from a new one, so both get an unknown outcome for `session.timeout`, by
the monotonic clock. A plain refusal is not enough: a caller that keeps repeating the key, as it is told to, would
outlast the period and apply a write that history already has. The key is therefore logged as a session without a result.
The leader logs the end of the period from a timer; otherwise every restart of an idle bucket would begin it again.

**When nothing was lost.** Every declared loss starts an epoch, and ten minutes without new keys is a high price for
removing a dead node from a healthy group. A vote now says whether the voter may have finished recovery without a lost
member. If a true majority has not, the leader has every committed entry, and the epoch leaves the sessions alone.
The flag is not stored, so a restart between the declaration and the epoch counts as a possible loss.
A restored table is a new table, and starts without keys.

**Ordinary sessions** had a related hole. The epoch raised the stamp floor to its own timestamp, so a lost session of a
client whose clock was ahead could reopen. During the same period a session now opens only with the exact stamp
that the leader gives, at the cost of one round trip.

## A limit

An isolated leader can log an attempt of a key while the majority answers another attempt. If the majority is then
lost before that change is tiered, a repetition gets the survivor's result. It is the one that the table holds, and the write
is there once, but its offset or status can differ from the lost one. Dropping every result without a commit record
would avoid that, but would make the last keys of each bucket unknown in the usual case, where all of them survived.

## Evidence

`RepeatedKeys` runs in simulator seeds that end in 56 to 63. The first 640 of those pass. With one part reverted:

| Reverted | Seeds that fail |
|---|---|
| An epoch expires all sessions, as in 0.2.0 | 31 of the first 40; 27 by a second application |
| Unknown keys are evaluated at once | 10 of 40, by a second application |
| Results are kept although history replaced the log | 6 of 120, by a result that the changelog contradicts |

## A store of their own

As sessions, keys shared a bucket's limit of 100,000 with the writers. One client could take all of it in 4 s, and a bucket sustained only 160 keyed writes/s.

| Option | Verdict |
|---|---|
| A separate, higher limit in the session table | Not built. Every index flush and log cut would rewrite 600,000 keys per bucket. |
| Keys as rows of the index | Not built. An index is rebuilt from history, which has no keys. |
| **An append-only table of blocks, each stored once in the WAL** | Chosen (`89ae9a2`). A use takes about 23 B, and expiry drops the oldest blocks. |

## On real processes

The benchmark was deleted in `9e77d3e93`, with the limit that it measured.

```sh
bin/maven -Dquick -pl lodestar-cli -am test -Dtest=KeyedWriteBenchmark -Dsurefire.failIfNoSpecifiedTests=false -Dmaven.test.redirectTestOutputToFile=false
```

One run on three nodes with heaps of 4 GiB and default settings, on 12 cores of a 32-core AMD EPYC VM. Another benchmark used other cores and the same disk.

| Phase, on one bucket | Result |
|---|---|
| 1,000 keyed writes/s for 12 minutes, which exceeds `session.timeout` | None of 720,000 failed. Per minute, p50 was 2.2 to 3.0 ms and p99 4.2 to 8.1 ms. The slowest took 118 ms. |
| A key is repeated after 9 minutes | It got its original offset. |
| New keys in a closed loop | Refused after about 630,000 more, at the limit of 25 MiB |
| Then 200 new clients write without a key | All applied, with a p99 of 9.9 ms |
