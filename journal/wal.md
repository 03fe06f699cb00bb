# The shared WAL

## Problem

A shard has about 100 replicas, each with a few hundred writes a second, and every write needs an
fsync. The log must also tell a torn last write, which is harmless, from damage to synced data,
which is not.

## Measurements

Three runs on ext4, on a shared VM at a load average above 100. Only the ratios mean much.

| One flush of 32 KiB, written and `fdatasync`ed | p50 | p99 |
|---|---|---|
| Appended to a growing file | 0.95, 0.73, 0.50 ms | 4.7, 2.9, 3.2 ms |
| Into space from `fallocate` | 0.68, 0.61, 0.81 ms | 5.5, 5.1, 4.4 ms |
| Over zeros that were written and synced before | 0.31, 0.38, 0.48 ms | 2.3, 2.9, 4.4 ms |
| Split over 100 such files, synced one after another | 48, 55, 54 ms | |

A file per group costs over 100 times more, so all groups share one. `fallocate` gains nothing,
because the first write to each extent still changes the file system's metadata. Segments are
therefore zero-filled once and then recycled.

`SharedWal` itself, with 100 groups, entries of 1,000 B and one flush per 100 entries, four runs:
70 to 86 MB/s, bound by the wait for each flush; 0.6 to 1.0 µs of the event loop per entry; replay
at 0.7 GB/s in a cold JVM and 2.2 GB/s in a warm one, from the page cache.

## What sharing and recycling cost

| Consequence | Answer |
|---|---|
| A recycled file is full of records with right checksums | Each segment has a salt in the tag and checksum of its records. |
| One idle group would keep every segment | Its few live records are copied to the end. |
| One bad sector would cost every group | Records are numbered per group. Only a group with a gap is discarded. |
| A gap may be a torn write or damage | The first record of each flush is marked. A gap before a later flush is damage. |
| Damage to the last flush looks like a torn write | The witness on tmpfs holds the synced position. |

## What was wrong

- **An fsync at startup did not make the tail durable.** After a failed fsync the pages stay cached
  and clean. Recovery now writes the last flush again ([simulator](simulator.md), seed 768).
- **Replay trusted every record with a right checksum.** `WalFuzzTest` damages a record and then
  repairs its checksum. A wrong index made the group's entry table span the gap, which exhausted the
  heap. A bound from the WAL's size would be wrong, since compacted entries leave real gaps during
  replay. Copied entries now wait in a sorted map until replay ends. An invalid record stops the
  start instead of discarding its group: only a bug can write one, and then on every replica.

## Details in release 0.4.0

### Deletion

Segments are removed oldest first, once the records that superseded theirs are synced. What a group
still needs from the oldest segment is copied to the end when it is at most an eighth of a segment, or
when the WAL holds four times more garbage than live data (a quarter, while it is full).
Up to 64 freed files are kept for reuse; a WAL that starts no segment for 5 s, or whose disk is nearly full, keeps two.
