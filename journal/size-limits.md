# Size limits, and exceptions that every replica reaches

Two bugs ([sessions](bugs/session-results-halt-replicas.md), [controller](bugs/controller-snapshot-size.md)) had one cause: a size was checked when
replicated state was encoded, not when it was admitted. This is the search for others, outside Parquet and the blob store. It started from every
constant that limits a size or count. "By reading" marks what no test takes to its maximum.

## Limits

| Limit | Largest content | Enforced at admission by | Test |
|---|---|---|---|
| Frame from a client, 8 MiB | 128 KiB of runs and one write of 4 MiB | `WriteRequest`, `RequestFrames` | `SmallHeapIT` |
| Bucket entry, 30 MiB (WAL entry 31, frame 32) | 256 KiB, one write's 4 MiB, a schema, and 2,048 key records or 4,096 expiries | `Evaluator`, `Proposer`, `KeyOverlay`, `KeyExpiry`; `EntryBuilder` cuts messages at 512 characters | `SmallHeapIT`; the sum by reading |
| Controller entry, 30 MiB | The complete metadata, after a forced recovery | `MetadataLimits`; `ControllerReplica.propose` fails the call | `MetadataSizeTest` |
| RPC between nodes, 32 MiB: metadata | 18 MiB, and 4 MiB for later moves, as Base64 | `MetadataLimits` | `MetadataSizeTest`: 10,000 tables and 500,000 buckets with 7 replicas on 750 nodes; 100 of the tables have 4,000 buckets and 1,000 random names of 128 characters |
| The same: a node's report | Under 100 B a leader, as an array; objects took twice that | `HeartbeatSender` sends 50,000 leaders at a time | `MetadataSizeTest`, with 250,000; the paging by reading |
| Stored snapshot, 200 MiB (WAL record 512) | See below | The rows below | `ReplicaHostTest`, with 40 MB |
| Snapshot for a follower, 240 MiB (send queue 256) | The stored one and 28 MiB of key blocks, in fragments of 8 MiB | The same | The same |
| Bucket state: sessions | 100,000, with results of under 100 MiB | `SessionOverlay`, `SessionLimits` | `SessionOverlayTest`: all sessions full of the longest rejections, a full key table with every key marked, and 1,000 long names together encode to under 100 MiB |
| Bucket state: keys | 28 MiB, and 8 B for each marked key | `KeyOverlay` | The same, and `SessionEpochTest` |
| Controller state: requests | 8 MiB | `CompletedRequests` | `ControllerSizeTest` |
| Controller state: named readers | 10,000 with 1,000,000 offsets: under 25 MiB | `ReaderState` | `ReaderStateTest` |
| Controller state: unpublished ranges | 64 MiB in all. Only each table was limited. | `TablePublisher` | `TableHistoryTest` |
| Controller state: restores | 64, each with a definition and its end offsets | `TableRestorer` | By reading |
| Heap for definitions | An eighth of the smallest heap | `MetadataLimits` | `ControllerSizeTest` |
| Stream block: 16 MiB decoded, 65,536 changes, 524,288 cells | The target size and one change | `BlockEncoder` | `LargeRowsIT`; the counts by reading |
| Credit request, one write's cost | One write | `WriteRequest` | `SmallHeapIT` |
| Close notice, 4 KiB; shards in a peer's hello, 1,024 | 1,000 characters; 64 | `CloseNotice`; the setting `shards` | By reading |
| Handshake, 16 KiB | A token | Nothing; a longer one fails its own connection | By reading |

The index manifest and the node's files have no limit of their own.

Once, three real nodes with 1 GiB each took 20,000 keyed writes to a table with 1,000 random names of 128 characters on 4,000 buckets. After a kill of all nodes and the wipe of one, the repetitions got the same results.

The limits on definitions leave room for the maxima of tables and buckets together. With 10,000 tables, and 500,000 buckets with 7 replicas on 750 nodes, these sizes were computed
for random column names of 12 characters:

| Columns of each table | Smallest heap | Compressed metadata, of 18 MiB |
|---|---|---|
| 45 | 482 MiB | 13.3 MiB |
| 90 | 963 MiB | 17.5 MiB |
| 120 | 1,283 MiB | 20.3 MiB, so it is refused with any heap |

A dropped table counts only until its replicas are gone.

## What can still exceed a limit

- The controller's parts add up to over 200 MiB only with all of them at their maxima and dozens of restores of 65,536 buckets. A replica then
  logs an error and keeps its log, instead of throwing.
- A [node's report](bugs/node-report-exceeds-frame.md) and the lists of [tables](bugs/table-list-exceeds-frame.md) and [readers](bugs/reader-listing-exhausts-heap.md) now have pages.
- A snapshot counts against `wal.max-size`. With 512 KiB, the results of killed clients [filled the WAL](bugs/session-results-fill-small-wal.md), and writes were refused.

## Exceptions

Every explicit check in `bucket`, `replication`, `shard`, `controller` and the WAL was listed, and those that depend on a request or on the size of the state were traced.

| Check | Result |
|---|---|
| Snapshot size in `HostedReplica` | Reachable. It no longer throws. |
| Frame size in `NettyConnection.send` | Reachable by a snapshot with its keys. Fragments now. |
| Command size in `HostedReplica.propose` | Reachable by the complete metadata. Limited, and checked before the proposal. |
| Null lists in a node's report | Reachable only by a damaged frame that still decodes, which `WireFuzzTest` found. The decoder now refuses it. |
| Invalid writes, overflows and keys of other buckets (`Evaluator`, `ImageWriter`, `Keys`) | Become the write's rejection |
| Sequences and unknown sessions (`LogState`, `SessionOverlay.answerRun`) | The leader logs its own next sequence, and expires no session with a run in progress |
| Table, node and reader calls (`TableAdmin`, `MetadataEditor`, `ReaderRegistry`) | Run in a handler or a future before the proposal, and fail the call |
| Rejected module commands | `RpcException`, before any change |
| Format versions, checksums, and the order of WAL records | Depend on no input |
