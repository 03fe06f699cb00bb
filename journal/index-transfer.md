# Copying and repairing indexes

## Problem

A copy from a peer put each row through the write buffer, so it was flushed and merged like a write, and competed with writes for that buffer. It had a fixed
share of 256 MiB/s per shard, used one peer, and started again after a restart. One damaged block discarded the whole replica.

## What is copied

| Option | Verdict |
|---|---|
| The peer's files, byte for byte | Rejected on paper. Replicas flush and merge at different offsets, so only one peer can supply a snapshot. That peer must pin 50 GB through its merges and restarts. Checksums depend on the file's id, replaced rows are copied too, and damage needs a second mechanism. |
| One run, appended to across restarts | Rejected on paper. Its block index and filter would have to be checkpointed, and two peers cannot fill it at once. |
| A run file per key range | Chosen. The peer merges its runs for the range, and the receiver writes the sorted rows straight into an immutable file. Any peer can supply any range, and pins its files for one range only. It costs a comparison and a copy per row on each side. |

Each range is a snapshot at one offset. The ranges are installed in one manifest with the sessions, once the log has passed the highest of their offsets. A replay from the lowest
then makes the index exact, since a change holds the whole row. No tombstone is needed from the peer: a row that is deleted after its range was copied is deleted again by the replay.

## Damage

A range run hides its range in all older runs. A repair is therefore one more such run, and the damaged block is never read again. Putting the peer's rows on top would
not do: if the block held tombstones, the older rows would return. `StagedRangesTest` damages exactly such blocks. The range is that of all keys whose search may read the block,
which is slightly more than the block's rows, because the packed block index has only 16 bits per key.

## Sources

History is not sorted by sort key, so one range of it costs a read of the whole bucket, and its rows still pass through the write buffer. Peers and history therefore work
together across buckets, not within one: while peers are at their limit, each node loads two buckets from history. With few peers per node, which makes the loss of three nodes less likely to
hit one bucket, those peers bound the repair; history adds a source whose rate grows with the number of receiving nodes. [Repair time](membership.md#repair-time) models that gain.

History's rows arrive in the order of their versions, so two numbers describe an unfinished load, and each flush stores them. Sorting them externally into range runs would avoid the
write buffer and its merges; it was not built.

## Who owns the rate

`index.rebuild-rate` gave a load 32 MiB/s on eight shards. Simply removing it would let the load fill the write buffer, at which the shard's other buckets stop applying. A load now
pauses where the flush's backlog would exceed that of a transfer, and batches take turns on the loop. It reached 99 MB/s with rows of 1 kB and 87 MB/s with rows of 240 B, within the limits (one run each).

`Throttle` remains, off by default: release 0.2.0 documents the setting, the fault tests need slow copies, and the audit uses it too. It no longer applies to replays. The first
`IndexCopyIT` needed a pause and short hot rows only because its log outran a throttled replay. Its other failure was the test's: it waited for a small WAL while the load kept that near 50 MB.

## A full disk

Deleting the copy into the write buffer was tried first, and failed `FullDiskScenarioTest`: with a full disk and the blob store down, a small index has no other source. It is now a second
`RangeSink` of the one copy, and has no size limit.

## The rate of a copy

Each frame passes through a read queue, two event loops and a write queue. The disk scheduler counts a request's CPU time and its wait for a core as the device's time, and then idles for a multiple of that.
One trial each on 2.1 GB, from the first request to the last range, on a quiet VM whose disk copied 1,320 MB/s:

| Frame | Backlog of sender; receiver | MB/s |
|---|---|---|
| 256 KiB | 0.5; 0.5 (before) | 418 |
| 256 KiB | 0.5; 0.75 | 367 |
| 256 KiB | 0.7; 0.7 | 426 |
| 128 KiB | 0.8; 0.8 | 436 |
| 512 KiB | 0.5; 0.7 | 529 |
| 512 KiB | 0.7; 0.7 (chosen) | 504 |

The receiver's cold JVM dominates such short copies, so the shares show only later. With 0.5; 0.7, three copies of 5.8 GB took 18 to 19 s each, at a steady 330 to 470 MB/s of reads that the senders' share bounded;
the disk then copied 640 MB/s. With 0.7 on both sides, the end of a copy read 550 to 650 MB/s, but 4.2 GB still took 13.5 and 15.4 s. The host's speed varied by half between these runs, so they prove no gain.

## Copies of 10 GB

Four runs of `index-copy.yaml` wiped one node repeatedly. Each rate is one copy of 10.5 GB, from the node's start until it is ready. Merges into a base above 3 GB were disabled, because three of them would not have fitted the disk.

| Version | MB/s | Lookup p99 by window, ms | The device |
|---|---|---|---|
| Backlog 0.7 | 301 | 1.8 to 2.4 | Fast: the first run |
| That, with three changes: only I/O time is charged, threads of normal priority, a second append in the receiver's queue | 348 | 1.7 to 2.7 | The same |
| Those, with 30% of the idle time, which is a backlog of 0.84 | 499; up to 760 in 5 s | 1.7 to 1.9 | The same |
| Backlog 0.9 (chosen), and of the three changes only the second append | 263 | 3.9 to 5.4; 3.6 to 4.6 before the first copy | Slow: the fourth run. `dd` copied 291 and 312 MB/s. |

- The idle time mattered most. At 0.9 it is a tenth of the time, so charging only I/O has little left to save, and it was dropped with the threads' priority before any commit. The chosen version was never measured on a fast device.
- Overlapping the stages (`92f2a8f0`) was removed. In the fourth run the device read 313 to 358 MB/s with the second append and 328 to 352 without. The sender's overlap was in all four runs, and the first row is no faster than the earlier 273 and 313.
- `dd` in two streams is no reliable bound: it copied 406 MB/s minutes before the copy reached 760.
- I scheduled the wipes by the first run's times. The device then slowed, the host stole up to a sixth of the time, and all copies but the last of each later run were wiped before their end.
- In the third run the receiver was killed 9 s into a copy, and a second node was stopped for 10 s. The copy resumed at 6%, no request failed, and the checker found no violation.

## Not done

- 500 MB/s on 10 GB with the committed code, and the latency limits during a copy on a slow device.
- A peer that fails during a copy is not used again while another one works, so the rest of that copy has one source.
- History does not repair a single range.
- Damage in a filter, a block index or a state section still costs the replica. Those are about 1% of the bytes (computed).
- A running copy is not preempted for a bucket with fewer indexes.
- If the log is cut beyond the oldest range while the blob store is down, the replay fails and the whole copy is repeated.

## Details in release 0.4.0

### Rebuilds

A replica whose index is empty, corrupt or behind its log rebuilds it without an operator. Meanwhile it
replicates and votes as usual, but it serves no request, and hands over leadership if it is elected.

| Situation | Source |
|---|---|
| The hot log has the missing changes | The hot log |
| The missing changes are fewer than the rows of the newest base and the changes after it | Those changes, from cold history |
| Otherwise | The rows that cold history has at the tiered offset |
| History would supply `index.peer-copy-rows` rows or more; [the default fell from 100,000 to 1,000](large-clusters.md#the-repair-read-history-for-tiny-indexes) | All peers at once. A replay is preferred to a peer with over twice as many rows as it has changes. |
| Those peers are at their limit | Cold history, for two buckets per node on different shards, until a peer is at less than half of its limit. The others wait. |
| The node cannot write run files | All peers, into the write buffer. The old index is deleted first, and an index larger than the buffer continues as flushes succeed. |
| The blob store fails | Any peer. A usable index is given up only after three failures. |

A copy from peers has up to 32 key ranges. Each is one peer's snapshot, which the node writes directly to a run file. The ranges are installed
atomically, together with the sessions and idempotency keys that the log has supplied. Every rebuild ends with a replay of the changes since its oldest snapshot, and a flush, which the replica awaits unless flushes fail.

| Limit | Value |
|---|---|
| Copies from peers | 4 per node. The buckets with the fewest indexes start first. |
| Copies to peers | 8 per node, and 8 more for repairs and for buckets with one index |
| Loads from history; replays | 3; 8 per shard |
| Rate of copies and loads | What the [disk](../docs/concepts/architecture.md#the-disk) and the network leave. A load also pauses while the shard's flush or merges are behind. `index.rebuild-rate` adds a limit per node. |
| Rate of replays | That of the shard's other writes, so that a replay overtakes its log |

| Interruption | Effect |
|---|---|
| A replay fails | It continues at the next offset. |
| A peer fails or restarts | The copy continues at the next row, from any peer. After about 20 s without progress, history takes over. |
| A load from history fails | It continues at the next row. |
| The rebuilding node restarts | A replay or a load from history continues from the last flush. A copy repeats one range per peer, or starts again if it used the write buffer. It also starts again if the peers have cut their logs and the blob store is down, since no node then has the changes that its ranges lack. |

A damaged block costs its key range: the replica stops serving, copies that range from a peer, and replays the changes since. The whole index
is rebuilt if no peer answers three attempts, if the range is over half of the keys, at the 33rd repair since the node's start, or if the damage is outside the row blocks.

The node logs the source and the duration of each rebuild, and each failure. To force a rebuild, stop
the node, delete `shard-*/index` in its data directory, and start it.

#### Membership

Voting takes only the part of the log that is not tiered, which is a few megabytes per bucket. A new replica gets no older entries, unless the whole log is below 256 KiB. The index decides only who serves, and when a live replica may go.

| Case | Steps | Status meanwhile |
|---|---|---|
| A node has been down for `repair.delay`, or is declared lost | Each of its buckets, all at once, removes it and adds a learner. The learner votes as soon as it has the log and has recovered. Its index follows. | Under-replicated until the index is complete |
| A live replica moves | The new one stays a learner until its index is complete, since a fourth voter would only raise the quorum. The old one goes once all others are ready. | Moving |
| That old replica stops during the move | After a second it is removed, and the learner votes. If no other voter has an index, it gets 20 s to restart. | Under-replicated |
| A voter without an index is elected | It replicates, and hands over to the first voter that has an index and the whole log, even one with a slow disk. | |
| No voter has an index | Each rebuilds from history. The bucket serves once the first has finished. | |

A former replica keeps its files until every voter has an index. If its node returns with its index before then, it takes its replica back.
