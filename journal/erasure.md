# Erasure: a design that is not built

## Problem

A value that was deleted or overwritten, and has left the table's retention, should leave every disk within a stated time, one day by default. So should a dropped column, once its drop has left the retention.
`table erasure-status NAME` should print the time before which that is true, and what holds it back.

Today nothing bounds that time. This list comes from the formats and the maintenance rules; no test has searched the files yet.

| Copy | Why it can stay for good |
|---|---|
| The hot log | It is cut only above `wal.retained-size`, which an idle shard never reaches. |
| WAL segments | A segment is shared by all tables of a shard, and a recycled one keeps its old bytes. |
| Index runs | Merges follow sizes, so the oldest run of a large or idle bucket keeps replaced rows. |
| Symbol tables of the WAL and the index | They hold fragments of up to 8 bytes, which outlive their rows. |
| Results of idempotency keys, and prepared transactions | A rejection's message can quote a value, and a prepare holds its operations. Both are in the bucket's state. |
| Changelog files and bases | The earliest offset moves only to a base, and not past the newest published cut. Segments expire whole, and collection takes up to 2.5 plan lifetimes. |
| Dropped columns | Updates, merges and bases carry their cells forward. |
| Others | A node that is down, a former replica, `NAME.unreadable-N` directories, a restored or dropped table, and the noncurrent versions of an S3 bucket |

A change holds its before-image. So a value is erasable only once the change that *replaced* it is below the earliest offset.

## Options

| Option | Verdict |
|---|---|
| Encrypt each row with a key of its own, and delete the key | Outside engines could not read Parquet, and the keys need erasure themselves. |
| Find and overwrite the value in each file | Needs an index from values to files, and breaks checksums and immutability. |
| Rewrite every file that is older than a watermark | Proposed. It reuses cuts, merges and collection, and the proof is one offset per copy. |

## Proposal

Each holder of a bucket reports an *erased offset* E: it has no value that a change below E replaced. Its target is the bucket's earliest offset. Only tables with a retention have one, so others pay nothing.

1. **History.** E is the earliest offset of the oldest head whose files a finished collection has kept, bounded by `RangeIndex.findFirstStoredOffset`. A bucket with changes needs a base, and a segment must end, at least every quarter of the erasure time.
   With a long retention that is far more often than today's quarter of the retention, so rewrite only the segment that straddles the earliest offset.
2. **Index.** Record in each run the end offset of the oldest flush that it contains. Once E lags by a quarter of the erasure time, flush, merge all runs of the bucket, and rewrite the shared files that held them.
   That merge must train new symbols, and the old table must go from all of the shard's runs. The cost is the table's size once a day or more, which is why personal columns belong in a small table.
3. **WAL.** `LogRetention` also cuts a bucket up to its earliest offset, whatever the WAL's size. The WAL then starts a segment, copies the live records of the segments up to the last one that held a cut entry, and deletes those instead of recycling them.
   Without care this copies other tables' whole hot log, so cut their tiered part too. Retrain the symbols.
4. **Dropped columns.** Bases, compactions and merges set their cells to null, since no reader or audit depends on them. The evaluator must stop carrying them forward first. The drop's offset is then treated like a replacing change.
5. **Status.** A node reports each replica's E, and that it has deleted the replicas that moved away. The controller takes the minimum over history and *all* members, converts it to a time by the bases' timestamps, and names the holder of the minimum.
   A node that is down, a restored copy, a lost node and a versioned bucket are reported, not waited for in silence.

Build 1 and 3 first: they are small, and the test below shows them at once. The status must come last, because it is a proof.

## Test

Plant random 32-byte strings, delete them, and advance the simulator past the retention and the erasure time. Search every `MemoryDisk` and `MemoryFileIO` object, raw and decoded, also for fragments of 8 bytes.
The search must find the live strings, or it proves nothing. Repeat it with a moved replica, a node that is down, a peer copy from an unmerged index, a repaired changelog file and a restore.

## Open questions

- Unlinking a file does not clear the device's blocks. The promise should name files, and recommend disk encryption.
- A [TTL](row-expiry.md)'s deletes are ordinary changes, so a personal row with both options leaves after TTL, retention and erasure time together.
