# Idempotency keys that state their time

## Problem

A bucket that forgets a key cannot tell its repetition from a new key. Release 0.3.0 guessed: repetitions renewed keys, requests carried their age, the HTTP gateway estimated how long input had waited in
the kernel, and leaders detected outages from gaps in the log. Each guess had a counterexample. Four bugs stayed open, one of which [applied a write twice](bugs/unreached-repetition-applies-twice.md), and two were regressions of the guesses.

The keys were also all in memory, up to 27 MiB a bucket. A flash sale of 25,000 keyed writes/s on one row filled that in 54 s, and the bucket then refused new keys until old ones expired.

## The rule

A key states its creation time. A replica keeps one invariant: **every key that the bucket has evaluated is in its table, or was created at or before its horizon.** An unknown key above the horizon is new, and any other is not evaluated.
Whatever loses keys raises the horizon first. Clocks decide only how long a result is available, never whether a write applies twice.

The invariant is per replica. That is what makes the storage simple: a replica that is short of disk, or was sent a truncated snapshot, raises its own horizon without a log entry, and replicas need not agree on their segments.

A repetition no longer changes anything, so it is answered from the committed table without an entry.

## Holes in the first design

| Hole | Resolution |
|---|---|
| After a loss, history can hold changes whose keys are gone | A key is at most a minute ahead of its entry's timestamp, and the epoch's timestamp is not below history's. A horizon one minute after it covers them. |
| That horizon is above keys that must still be answered | The table has two times: the horizon, and the time up to which keys may be removed. |
| Expiry by the cluster time alone lets clocks that jump ahead forget fresh keys, and raise the horizon to the present | A key also has to be old by the leader's monotonic clock. A first version sampled the clock per shard, which fails if all clocks are ahead for a whole timeout. The samples are now of each bucket's newest key. |
| A key that wrong clocks admitted raises the horizon again after a reset, when it is forgotten | The reset also clamps the segments' times. |
| One leader's wrong clock refuses right keys for good | A leader without a verified time answers with a retryable refusal. |
| A restored bucket without changes kept its empty log, and got no horizon | It now takes over history like the others. Found by reading. |
| Keys of 0.3.0 have no time, and some of them are UUIDv7s | They match any time up to a minute after their greatest stamp. Keys that 0.3.0 had already expired give a horizon from its stamp floor. |
| A node that is rebuilt gets the snapshots of all buckets at once, and holds them until its next log cuts | With 32 MiB each, 100 busy buckets would take 3 GB. The buckets of a shard share the keys' memory pool equally, and small ones keep all. Found by reading. |
| An export that waits for disk reads never ends if each attempt names newer segments | The newest pages come from the WAL's cache. Found by reading. |
| A time in seconds, or without an offset, would be misread | Only 13 digits and RFC 3339 with an offset count as times. |

## Where older keys go

| Option | Verdict |
|---|---|
| Keep the table in memory, and raise the horizon when it is full | Not built. Safe, but the flash sale would keep results for 54 s instead of 10 minutes. |
| Rows of the index | Not built. An index is rebuilt from history, which has no keys. |
| The blocks of 8 KiB, with a time range and a filter each | Not built. Ten minutes are 50,000 blocks, and keys that share a time, as a batch job's do, would probe them all. |
| Segments sorted by time, without filters | Not built. A shared time would cost one read per segment for each new key. |
| **Segments of up to 16,000 keys with a time range, a Bloom filter and pages by hash, in the WAL** | Chosen. A key with a current time is compared with one number. Sealing needs no sort. |

The filter is twelve lines of our own, because its bytes are a stored page, and the index's one-word filter has 20 times as many false positives at this size.

## Measurements

`FlashSaleBenchmark`: three nodes with two shards and heaps of 1.5 GiB, one row, 25,000 new keys and 250 repetitions a second. Each repetition must get its first offset, and the stock must show each key once.
One run each, on a machine of 32 cores whose load average was 30 to 145, so the latencies are upper bounds.

| Run | Failures | New keys, p99 per minute | Repetitions, p99 per minute |
|---|---|---|---|
| 15 minutes: 22.5 million keys, expiring from the eleventh | 0 | 152 ms in the first, then 5.8 to 18 ms | 133 ms, then 4.6 to 10 ms |
| 4 minutes, one time for each minute's keys, six kills (`-DsharesTimes=true -Dfault=kill`) | 0 | 46 to 733 ms | 47 to 705 ms |
| 4 minutes, six wiped disks (`-Dfault=wipe`) | 0, but 8,675 of 60,000 repetitions were unknown | 9.5 to 449 ms | 6.1 to 428 ms |

In the twelfth minute of the first run, the nodes had used 18, 11 and 11 µs of CPU per write. Each directory took 1.6 GB, of which the keys are about 0.4 GB (computed): the WAL copies live data only when it holds four times as much garbage.

The state modules cost a write without a key nothing measurable. Applying an entry's records took 91 ns for one write and 515 ns for 16, against 89 and 501 ns in 0.3.0. Those are the best of five alternating runs of thread CPU time; the worst were 125 and 1,074 ns, against 118 and 638 ns.

The change left 180 fewer lines of main code, although it added the disk tier, the reader of old keys and the operator's command.

## Evidence

| Run in the simulator | Result |
|---|---|
| `ExpiringKeysScenarioTest`, with a timeout of 3 s under nine kinds of fault | 60 of 60 seeds pass |
| The same without the comparison with the horizon | 10 of 10 seeds apply a key twice |
| Seeds that end in 56 to 63, with declared losses | 72 of 72 pass, and 88 of 88 with a timeout of 4 s |
| The same without the horizon after a loss | 5 of 40 apply a key twice |

`StoredKeysIT` opens a directory that 0.3.0 wrote, and repeats its keys.

## What it costs

- A repetition that comes later than `session.timeout` after the key's creation gets an unknown outcome. In 0.3.0 it got its result if it had been repeated in between, or if an outage came between. Six scenario tests now assert that refusal, and that the row is unchanged.
- A key that waited in a queue for longer than the timeout is unknown on a busy bucket, although it is new.
- A rebuilt or moved replica gets at most 32 MiB of a bucket's keys, which is 50 s of the flash sale and more than 0.3.0 could hold. While it leads, older repetitions are unknown, as in the third run.
  Fetching the other segments from a peer would end that. It needs a transfer between shards, and a store that accepts older segments after newer ones. It was not built.
- The reset gives up the guarantee for keys that were dated after it.
