# History metadata: segments, markers and stamps

## Problem

4,000 buckets on 60 nodes, tiered every 30 s, make 170,000 files and 11.5 million (bucket, file)
ranges a day, with a commit every 5 s for 18 months. A reader must find one offset in a second. Min/max
statistics cannot do that, because a tiered file spans scattered buckets. The controller must not
grow with the history.

## The range index

| Option | Assessment |
|---|---|
| A copy-on-write B-tree by (bucket, offset) | Not built. Each commit touches a sixth of all buckets, so it would rewrite about 670 leaves. |
| Ranges in the controller's state | Not built. 59 million ranges remain after compaction. |
| Time-ordered segments with a cumulative frontier each | Built. Offsets and timestamps grow with the commit order in every bucket, so one binary search serves both. |

A segment is also one Iceberg manifest, so one size-tiered merge bounds both. Simulated 2 PB (the
command and all figures are in `docs/reference/performance.md`): 243 segments, a head of 111 KB, and a seek in
15 or 16 requests.

Day partitioning came from Iceberg's side. Its manifest list has bounds only for partition values, so
an unpartitioned table makes an engine open every manifest for a one-day query. Ending each tiered
file at midnight UTC cost a few lines; Iceberg then plans a day in 15 or 16 requests.

## Iceberg without its commit path

The plan was custom `TableOperations` under `newAppend` and `newRewrite`. I dropped it after reading
the source, without measuring it:

- Those operations name files with `UUID.randomUUID`, read the system clock and use a shared thread
  pool. The simulator allows none of these.
- Their manifest merging would be a second structure beside the range index, with its own cleanup.

Manifests now come from Iceberg's `ManifestWriter`, manifest lists from its Avro writer, and the table
metadata is about 50 lines of JSON building. Nothing reads them back. The risk is a format mistake, so
the tests open them with Iceberg's Java reader, Spark and PyIceberg.

**Wrong guess:** the view first pinned its snapshots with `VERSION AS OF`. Spark 4.1 with Iceberg 1.12
failed with `TABLE_OR_VIEW_NOT_FOUND`: it qualifies the view's plain table names with the catalog, but
not those under a time-travel clause, and the server cannot know the client's name for the catalog.
The catalog now serves `TABLE@SEQUENCE`. That also keeps a cached table from lacking the snapshot.

## Replicas read markers

The obvious design has the controller tell every node its tiered offsets. Nodes read the marker
instead. "No WAL is deleted before the marker exists" then holds by construction, and plans need no
controller. The price is a few blob requests per node and active table every few seconds.

That made one misconfiguration dangerous: with a separate local directory on each machine, the
controller's node would see markers for files that exist only elsewhere. The controller therefore
checks that it can see a file before it accepts it.

## One collector for all garbage

A log of superseded files does not cover orphans, and deleting orphans by age trusts a clock with
data. Names carry a commit sequence instead, and the controller refuses those below a replicated
fence. One mark and sweep then handles both kinds, and a clock only decides when a reader must plan
again. It lists the whole table once per cycle: about 5,000 requests at 2 PB.

I considered a shorter cycle: note the head, wait, and then raise the fence. That deletes
a file that was committed and compacted during the wait, before its plans have expired. The fence has
to come first.

## Maintenance priority

Tasks run on one thread per node, or on worker nodes. I did not lower that thread's OS priority: a
descheduled Java thread delays every safepoint, so on a saturated node it would lengthen the pauses of
the event loops. That is reasoning, not a measurement.

## Smaller findings

- `S3FileIO` cannot read an empty object (status 416 from S3Proxy). The empty objects in `names/` are
  only listed.
- Closing an `S3FileIO` stream after a failed write uploads the partial content, so `BlobStore.write`
  does not close it then.

## Can the scenarios fail?

Four bugs were introduced one at a time, against `HistoryScenarioTest`:

| Bug | Caught by |
|---|---|
| Delete WAL when a file is accepted | `BlobChecker`, in 5 of 12 scenarios |
| Collect without regard to the fence | 11 of 12 scenarios |
| A new controller leader does not write the missing marker | Nothing at first: the periodic listing steps over a gap. The commit-step scenarios now check that markers are consecutive. |
| Accept a range that does not start at the accepted offset | Nothing at first: no scenario had two leaders upload the same changes. One now pauses a node after its upload. |

## Details in release 0.4.0

### From the WAL to a commit

1. A bucket's leader keeps its committed changes in memory, and compresses them a page (1 MiB) at a
   time. Every `tiering.interval`, or after `tiering.size` of changes, a node joins the pages of all
   the buckets that it leads of a table into one file, sorted by bucket and offset. Changes that
   exceeded the [tiering buffer](../docs/reference/metrics.md#memory-pools), or that precede the leadership, are read from the WAL. If a round
   fails or outlasts the interval, and a test write fails too, the leader has a follower write the file.
2. The controller **accepts** the file if each of its ranges starts at that bucket's accepted offset.
   Otherwise another leader was first, and the node rewrites the rest at once.
3. Every sixth of the interval (at most 5 s), the controller's leader writes a **head** that includes
   the accepted files, checks that the store has all new objects, and **publishes** it in its log.
   While it writes one commit itself, other nodes write the objects of further ones.
4. It writes the **marker** `commits/SEQUENCE`. The next commit starts after that.
5. Each node asks the controller's leader for the marker's offsets of its own replicas, 1,000 tables a second, or reads the
   marker if that call fails. Only now may a replica delete WAL.

Any node plans a read from the newest marker, once the controller or one of the table's bucket leaders has confirmed that the table is not dropped. So cold reads work without either, but not without both. A
plan stays valid for `history.plan-lifetime`; a client that outlasts it requests another.

The controller's replicated state has, per table, the name of the head, two offsets and an epoch per
bucket, the accepted files, and up to 16 objects whose repair has failed. A new controller leader compares it with the newest marker before it
accepts a file, and continues from the marker if that is ahead. It skips that for a table whose commit it has seen an earlier leader publish since its own start.
A deposed leader finishes the commits of accepted files that it has begun, and its successor publishes them, so history advances even if every term is short.

#### Many tables

A round of a table costs about 20 requests however little it adds, so with many tables the small ones are tiered less often. All nodes then tier a table at the same time, and one commit takes their files.

| Tables with changes that a node leads | With the default `tiering.interval`, a table with under 1 MiB of new changes waits for up to |
|---|---|
| Up to 600 | 30 s |
| Up to 900; up to 1,800 | 45 s; 90 s |
| More | 180 s |

The first [published cut](../docs/concepts/transactions.md#published-cuts) of a table takes two such waits, so with over 1,800 tables Spark and Python may refuse it for a few minutes after its first transaction.

The controller starts 20 small commits a second, or one for each table in a minute if that is more. Those of a dropped table, or with 256 KiB of files, do not wait.
See the measurements.

### Limits

- A file whose upload outlasts `history.plan-lifetime` can be refused, and is then written again. Keep
  that setting well above the time that a tiering round takes.
- A node caches history's metadata in 1/32 of its heap, from 64 to 512 MiB. If a plan's range indexes exceed that, each of its responses reads them again:
  give the nodes of a busy table with 50,000 buckets a heap of at least 8 GiB.
- A restore copies through the nodes, as tasks in the same queue as compaction. A cancellation waits for the current step.
