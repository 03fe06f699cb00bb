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
together across buckets, not within one: while peers are at their limit, each node loads one bucket from history. With few peers per node, which makes the loss of three nodes less likely to
hit one bucket, those peers bound the repair; history adds a source whose rate grows with the number of receiving nodes. That gain is not measured.

## Measurements

`workloads/index-copy.yaml` with 500,000 keys, at `bd9ab1e1`, copied 521 MB from two peers under 10,000 writes/s with no violation. The machine was busy and the node's JVM cold, so its 4.2 s are no result.

The first version of `IndexCopyIT` updated rows of 4 kB without a pause. Its WAL stayed near 50 MB, so the test never saw the log cut.

## Not done

- A load from history does not resume, and history does not repair a single range.
- Damage in a filter, a block index or a state section still costs the replica. Those are about 1% of the bytes (computed).
- A running copy is not preempted for a bucket with fewer indexes.
