# Flink: one offset per bucket, and retractions in the sink

## Checkpointing a snapshot

A source that starts from a snapshot must resume in the middle of it. The usual answers are to store a
count of rows to skip, which re-reads them, or to forbid checkpoints until a split's snapshot ends.
A Lodestar scan returns a bucket's rows in version order, and versions are offsets. So a split holds one
position: below the snapshot's end it is the next version to emit, and from there on the next change.
It names no files, so compaction and rescaling do not affect it.

## A failure: ignoring UPDATE_BEFORE

The first sink declared upsert mode and ignored `UPDATE_BEFORE`, on the assumption that a new value for
the key always follows. The stock-alert example showed otherwise: with `WHERE stock < 5`, a restock
passes the old image and filters out the new one, Flink 2.3 hands that lone `UPDATE_BEFORE` to the sink,
and the alert stayed forever.

Deleting on every `UPDATE_BEFORE` is correct in the end, but lookups would see a row vanish during each
update, and the changelog would get a delete and an insert. The sink now holds a retraction for 200 ms,
twice Flink's default buffer timeout, or until the next checkpoint, and drops it if a new value arrives.
That was not enough; see [the buffering of the sink](flink-sink-buffering.md).

## Strings

`StringData.fromBytes` makes a memory segment for each string. With five strings a row, one subtask read
0.76M, 0.79M and 0.87M changes/s. With one segment per row, and unchanged columns found by position
instead of by comparing bytes, it read 1.04M, 1.12M and 1.14M. The two changes were not timed separately,
and the runs were minutes apart on a busy machine.
