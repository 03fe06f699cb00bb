# Erasure

## Problem

A value that was deleted or overwritten, and has left the table's retention R, should leave every file within an erasure time D. So should a dropped column.
Nothing bounded that. The first test planted random values, deleted them, and waited for R + D. It found them in an index run with R = 2 s, and in a changelog file with R = 200 s.

| Copy | Why it stayed |
|---|---|
| The hot log | It was cut only above `wal.retained-size`. |
| WAL segments | All tables of a shard share them, and a recycled file keeps its old bytes, also once it is a segment again. |
| Index runs | Merges follow sizes. Small runs share a file, which stays while any of them is live. |
| Symbol tables | They hold fragments of up to 8 bytes. Those of the WAL spread to every node, and those of the index travel with a copy. |
| Changelog files and bases | The earliest offset moves only to a base. Bases are R/4 apart, and segments expire whole. |
| Dropped columns | Updates, merges and bases carried their cells forward. |

## Options

| Option | Verdict |
|---|---|
| A key for each row, which is deleted | Outside engines could not read Parquet, and the keys need erasure themselves. |
| Find and overwrite the value in each file | It needs an index from values to files, and breaks checksums and immutability. |
| Rewrite whatever is older than a watermark | Chosen. It reuses cuts, merges and collection, and the proof is one position for each replica. |

## The shard

A *sweep* notes the end of each of a table's replicas on the shard. It then merges all their runs, cuts their logs, and deletes every WAL segment that existed by then.
The next one is due R + D/4 after the first later change. So an idle table costs nothing, and one with R = 90 days is rewritten every 90 days.

- **The watermark is a record in the WAL,** not a field in each run, as the first design had it. The record is ordered with the entries, and a restored disk brings its own. The index's format did not change.
- **Anything that can bring older data makes the record unknown:** a new or removed replica, an epoch, any recovery of the index, which waits until that is durable. A sweep follows after D/8, so that one serves many moves.
  Every shard starts with an unknown record, because a table can get its retention after its replicas have moved.
- **A sweep takes all of the table's buckets on the shard,** since they share the index's symbols. A merge of only some old runs must not train the new ones.
- **A restart forgets whose dead run a shared file holds,** so a sweep vacates every older file that has one.
- **Forcing is late:** the cut at D/8 and the WAL's copy at 3D/8 after the due time. A busy shard has done both by itself by then. The first design also cut the logs of other tables; copying them instead leaves their readers alone.
- **WAL symbols.** I first kept tables with a retention out of the sample. That would have ended compression for a user whose main table has one, and [compression](wal-compression.md) saves a third of the device's bytes.
  Such a shard now trains symbols that it sends to no peer. Its followers receive plain entries and compress them again. I have not measured that cost.

## History

The first design wrote a base every D/4. With R = 90 days, that would keep 360 copies of the table. Instead a base is written *in the past*, at the end of the segments that have left the retention, and the ordinary expiry then verifies it and moves there.
Each segment records a cluster age, so a wall clock still cannot expire anything early. A segment spans at most D/2, and a collection gets D/4, hence the least D of ten plan lifetimes.

`ErasurePolicyTest` runs the policies with the default D and one commit an hour, until six days after the first expiry:

| R | Longest stay in the head after R | Rounds of bases in the past | Most segments |
|---|---|---|---|
| 8 days | 11.3 hours | 9 | 24 |
| 90 days | 11.6 hours | 14 | 186 |

Each commit lists all segments, about 2R/D of them. With D = 1 day and R = 7 years that would be 5,000, so the default D grows beyond R = 90 days.
Trimming the oldest segment instead would keep the layout, but needs an age for each offset within it, and I found no compact way to store those.

## Dropped columns

The evaluator, the bases and a sweep's merges set the cells to null, with one class. The first two do so in every table, so that a later retention finds no cell in a change after the drop.

I had written that no reader or audit depends on these cells. Both did.

- Audits hashed them. They now skip them, and compare only digests that know the same drops.
- A scan that was planned before the drop would have read null from a newer base. It now fails. A stripped index row gets the current schema version, by which a client with an older schema notices.

## The status

It is the least of three kinds of bound: history's as of its last complete collection, each shard's, and the first untiered change of each bucket.
A shard whose watermark is at or above the earliest offset needs no bound of its own, since history still has that change.

History's bound uses the head at the *start* of a collection, because objects with later stamps survive it. Every accepted file lowers the bound, since a change can be tiered and expire between two collections.
An idle table is collected every D/8 too, which removes late uploads.

The status stores no earlier result. Remembering the best one would keep it from falling during a move, but would be false after a restored disk.

## Tests

`ValueSearcher` finds any 8 bytes of a planted value, raw or in a Zstandard frame, and uses none of the product's readers. Every run must also find each live value on each replica and in the blob store.
`ErasureScenarioTest` has the scripted cases, `ErasureIT` searches the files of three real nodes, and `StoredErasureIT` erases the data of release 0.3.0.
The simulator's seeds from 80,000,000 on add random faults, and search all files for each status that they fetch.

| Seeds | Code | Failures |
|---|---|---|
| 560 | Before dropped columns and the status | 1: the checker expected three replicas where a drain and a lost node had left two |
| 2,000 | With both | 0 |
| 1,100, half of them with transactions | With the fix below | 2: the run lacked the operator who resolves transactions in doubt after a declared loss |
| 600, likewise | With that operator | 0 |

No seed lost a write, kept a value or got a false status. In an independent run on real processes that were short of CPU, with R = 4 s and D = 30 s, values were still there after 39 s, and gone after 48 s.
Two older tests failed on the finished feature. One limits a table's state in the controller. In the other, a prepared guard on a dropped column met the new null, and made a plain write wait.

The first version of the scripted tests missed four of eleven mutations: symbols that reach peers, a shared index file, a rebuilt index, and an expiry by the wall clock alone.
The last one survived because of a bug. Expiry looks only at a bucket's oldest base. If that was committed after the changes of a base in the past, it blocked that one, which was then written again at every poll. A base in the past now lowers the ages of the earlier ones.

## What remains

- A node that is paused during an upload for longer than the retention and a collection can add an old file afterwards. The status misses it until the next collection has deleted it.
- The status trusts cluster time. It reports no time after a collection whose clock was ahead, but only until the true time has passed that one.
- The cost of a sweep was not measured on a large index or WAL.
- Any rebuild of one bucket rewrites all of the table's buckets on that shard.
