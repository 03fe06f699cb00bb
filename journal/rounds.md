# Replication by rounds over per-bucket logs

**Problem.** A write cost 18.6 µs of CPU time at 600,000 writes/s in 0.2.0, against a budget of 10.5. Much of a shard's part was paid per bucket and per object.

## Steps

| Commit | Change | Effect |
|---|---|---|
| `7555ac5` | An update edits only its assigned columns | With the next row, since they were not timed apart |
| `e21b60d` | Writes wait for the shard's round, which evaluates each bucket's writes together in one workspace | Evaluation and sealing fell from 3.7 to 2.9 µs (one profile each, half scale, busy machine) |
| `89ae9a2` | Idempotency keys leave the session table, which becomes a plain hash map | Admission fell by 0.15 µs, but applying rose from 0.43 to 0.61: probing a map does not overlap its cache misses (one profile each) |
| `9393ca5` | A direct-mapped cache before that map | Applying took 0.53 µs in a profile on another VM |
| `2220908` | Replication frames and WAL flushes reuse their buffers | See below |
| `b0aa09b` | Followers of a live leader get no ticks, busy groups send no separate commit notices, and fewer objects are read per entry | See below |
| `43727ab` | One slice of bulk work per loop iteration instead of up to four; followers apply last | See below |

The last three were timed only together, in alternating runs of 15 s at 300,000 writes/s on 1 million keys. Only the allocation differs beyond the runs' range.

| Commit | CPU per write, µs | Allocated per write, kB | Write p99, ms | Lookup p99, ms |
|---|---|---|---|---|
| `dc21bc9` | 29.9, 26.1, 25.8 | 3.8 | 28, 18, 17 | 3.3, 2.7, 2.0 |
| `43727ab` | 26.3, 24.1, 25.5 | 2.4 | 21, 15, 17 | 4.0, 1.8, 2.6 |

One run of ten minutes on `7f57634`, at 250,000 writes/s on 20 million keys with default settings, had no violation. It missed the write limit in
minutes 2, 6, 7 and 10 (p99 of 205, 63, 481 and 40 ms), and the delivery limit in minutes 2 and 7 (231 and 518 ms). The causes were not traced.

## CPU time by stage

Microseconds per write, summed over three nodes, from single profiles of 10 s. The machines differ, so compare only within a column.

| Threads | `70f79dc`, saturated at 490,000/s | `2b62abe`, 450,000/s on a faster VM | Budget at 600,000/s |
|---|---|---|---|
| Shards | 10.8 | 9.1 | 4.7 |
| Streams | 2.8 | 1.9 | 2.3 |
| Tiering | 1.7 | 1.5 | 1.6 |
| WAL syncs and files | 1.3 | 0.9 | 0.8 |
| Index flushes and merges | 0.8 | 0.6 | 0.6 |
| Compiler, collector, control and the rest | 1.9 | 0.9 | 0.5 |
| Total | 19.3 | 14.9 | 10.5 |

The shards are what remains. At 400,000 writes/s they took 10.8 µs: socket sends 2.9, applying 2.3 (index 1.1, sessions 0.5), evaluation 1.9, receiving and polling 1.2,
and decoding with Raft's handling 0.9. Half of a send wakes the receiver.

On 4,000 buckets at 100,000 writes/s nearly every write is an entry of its own, and the shards took 45 µs per write. That profile is flat, and made of cache misses on each
group's objects. The groups' steady state in flat arrays was not built.

## The device

At 450,000 writes/s the shards were 68% busy, yet write p99 was 24 to 460 ms. A trace showed fsyncs of 0.7 ms at the median, 4.7 at p90 and 9.4 at p99, on a device that was 56 to 93% busy.

| On that VM, with `dd` | Rate |
|---|---|
| Overwriting 256 KiB at a time, each synced | 1.1 GB/s, in six of seven passes of 4 GB |
| The same into a new file | 0.64 GB/s |
| Deleting that file | 1.8 GB/s |

So a byte of a short-lived file costs 2.1 ns, and one of a recycled WAL segment 0.9. A write moves about 1,500 B, of which the three WALs take an estimated 900. That is 2.1 µs, so this
device saturates near 480,000 writes/s, whatever the CPU does. Recycling index files would raise that to an estimated 650,000. Anything beyond needs compressed runs and entries; LZ4 takes 27% off [rows](stream-frames.md). Neither was built.

A run of ten minutes on 20 million keys reported 2,980 B per write, which was wrong. A process's counter adds the length of a whole folio for each write to it, so the WALs seemed to write 800 MB/s where the device
took 250. `bench` now reads the device's counters. By those, a write at 250,000/s puts 1,770 B on it: about 920 in the WALs, 120 in tiered files, and the rest mostly in index flushes.

Flushing less would need more space. A resident bucket's files mirror the row cache's log, about twice its rows, and merging at that size instead would write about as much (computed).

## At 500,000 writes/s

One run of 30 s on `f7c4070`, with 4 million keys, all readers and checks, and the audit. In its last three windows of 5 s, with almost no steal time, write p99 was 20 to 26 ms and lookup p99 3.0 to 4.3 ms.

| Threads | Shards | Streams | Tiering | WAL syncs and files | Index flushes | The rest | Total |
|---|---|---|---|---|---|---|---|
| µs per write | 9.9 | 2.6 | 1.6 | 1.4 | 0.6 | 1.6 | 17.7 |

Of a shard, sends take 24%, and 10% is the wake-up of the receiver within them. Applying takes 22%, evaluation 19%, and receiving with polling 20%. No Java method takes more than 2.3%, apart from array copies.
A thread that sends for the shards was not built: it would save them about 14%, but fill the other cores (computed).

## The path of a write in release 0.4.0

1. The client hashes the bucket key and sends one frame per shard, with the writes of many buckets.
2. The write waits for the shard's next *round*, while its row is read from disk if necessary. The round takes one bucket after another, and evaluates all of its writes together.
   The leader checks the session, and evaluates only its next sequence number, against its overlay (its own unapplied changes), else the index.
3. The change and the result go into the bucket's next entry. A failed condition is logged too; otherwise
   an isolated leader could answer from stale state, or a delayed duplicate succeed after its original failed.
4. One fsync and one frame per peer carry the entries of all buckets of the shard. A few writes start a round at once; under load, there is one every 6 ms.
5. Once a majority that includes the leader has fsynced the entry, every replica applies it to its
   sessions and its index, and the leader answers from the session table. A retry takes the same path.

The overlay belongs to the leader role and is discarded with it, so a write that is later truncated
reaches no index and no before-image. A new leader serves after its first entry is applied.

A session opens with its first write and needs no controller. It expires through the log, which also
raises the bucket's stamp floor, and a session whose stamp is not above that floor cannot open. So no
write of an expired session applies again, whatever the clocks do. A client that awaits no result advances its stamp, and confirms its results when it becomes idle or closes.

[Idempotency keys](../docs/guides/idempotency.md) are no sessions. A new key enters the log with its result, and a repetition is answered without an entry. Each replica seals its keys into segments, which the WAL stores once, and keeps their time ranges in memory.
A key states its creation time, so a new one is compared with few segments or none. The leader logs the horizon, below which keys are forgotten and unknown ones are not evaluated.

A [schema change](../docs/guides/schema-changes.md) enters each bucket's log before the first write that uses it. Stored rows keep their version, and readers convert them.

A [transaction](../docs/reference/formats/transactions.md) is a write with an idempotency key whose bucket runs two-phase commit with the others. Its prepares and resolutions share the rounds and entries of plain writes.
