# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the product as it was at that time; the [manual](../docs/README.md) describes it today.
[`bugs/`](bugs) has one file for each bug, and the [known issues](../docs/reference/known-issues.md) list the open ones.

## Speed and measurement

- [The baseline](baseline.md)
- [Toward 600,000 writes/s on 12 cores](main-job.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [The CPU time of streams, tiering and flushes](bulk-work.md)
- [What the fixes after 0.2.0 cost the main job](cost-of-the-fixes.md)
- [Runs on separate machines](fleet-runs.md)
- [What grows with the cluster](large-clusters.md)
- [Records of earlier runs](earlier-runs.md)
- [The changes of earlier releases, in full](earlier-releases.md)
- [The load generator's threads and CPU](load-generator.md)
- [Tracing a request's stages](request-trace.md)
- [A restarted node's cold code](warm-up.md)
- [The servers' garbage collector](garbage-collector.md)
- [Which thread runs where](thread-scheduling.md)
- [One thread for the clients' sockets, which answers lookups](network-thread.md)
- [A shard's loop: slices, and fewer cold accesses](loop-slices.md)
- [Connections belong to shards, not to nodes](shard-per-core.md)
- [Speed of the command line](command-startup.md)

## Clients and the network

- [Client batching and failure detection](client-batching.md)
- [Memory under many large requests](client-memory.md)
- [One connection per node](connection-per-node.md)
- [The packet rate follows the round trip](packet-rate.md)
- [A send window in place of a congestion controller](send-window.md)
- [One owner for the network](network-priorities.md)
- [A hot bucket on a saturated link](hot-buckets.md)
- [Sessions open with their first write](sessions.md)
- [Deadlines](deadlines.md)

## Overload and limits

- [Admission by credit](admission.md)
- [Priorities](priorities.md)
- [Quotas](quotas.md)
- [A lost rack, a second loss, and all clients reconnecting](collapse-cases.md)
- [One memory budget per node](memory-budget.md)
- [Size limits, and exceptions that every replica reaches](size-limits.md)
- [Size limits of history](size-limits-of-history.md)
- [Full disks](full-disks.md)

## Replication and the log

- [Replication for many slow groups](replication.md)
- [Replication by rounds over per-bucket logs](rounds.md)
- [One cycle for a shard's work](shard-cycle.md)
- [One log per leader shard and replica set](shared-logs.md)
- [The shared WAL](wal.md)
- [Three hops, ReadIndex or a lease](proof-of-leadership.md)
- [Failover trials on real processes](failover.md)
- [Latency through faults and steps](fault-latency.md)
- [Peers judge a slow machine](slow-machines.md)
- [Single cut links](cut-links.md)
- [No single wall clock is trusted](clocks.md)
- [Rolling upgrades](rolling-upgrades.md)

## Writes

- [Idempotency keys across a new epoch](idempotency-keys.md)
- [Idempotency keys that state their time](timed-idempotency-keys.md)
- [Returning the row of a write](returning.md)
- [Row expiry](row-expiry.md)
- [Erasure](erasure.md)
- [How a stored row identifies its schema](schema-versions.md)
- [Transactions in the client, over HTTP and in the checks](transaction-interfaces.md)
- [Two-phase commit between buckets, and cuts](transactions.md)
- [History publishes cuts](published-cuts.md)

## The index and the disk

- [The key index on disk](index.md)
- [The slowest lookups of an index on disk](index-latency.md)
- [How many reads of writes are in flight](read-depth.md)
- [The index's cost when all rows fit in memory](index-resident-buckets.md)
- [Copying and repairing indexes](index-transfer.md)
- [Scans that skip tombstones](tombstones.md)
- [One scheduler for the disk](disk-scheduler.md)
- [Why the index's files delayed the WAL](device-stalls.md)
- [Compressing the WAL](wal-compression.md)
- [Compressed runs](index-compression.md)
- [An index far larger than memory](large-index.md)

## The controller and membership

- [Only an explicit command creates a cluster](cluster-init.md)
- [Voters without an index, and placement by bytes](membership.md)
- [Placement by copysets, balanced per table](placement.md)
- [Most nodes store only their own placement](partial-placement.md)
- [Metadata reaches nodes as deltas on their heartbeats](metadata-distribution.md)
- [A new controller leader must survive its first seconds](controller-overload.md)
- [Cluster health](cluster-health.md)
- [A name is free only after every bucket is fenced](dropping-tables.md)
- [Credentials](credentials.md)
- [Revocations of clients are cluster metadata](revocations.md)

## Lost and copied disks

- [Telling a new replica from a wiped one](empty-disks.md)
- [Proving and confirming a disk](disk-proof.md)
- [Incarnations, and one witness for each WAL](incarnations.md)
- [A bucket that may have lost changes starts a new epoch](epochs.md)
- [What a node deletes, and on what evidence](deletions-on-a-node.md)
- [The continuous audit](continuous-audit.md)
- [A declared loss is a plan that the operator confirms](declared-loss.md)

## Streams and readers

- [Positions carry their table, epochs and terms](positions.md)
- [Who may move a named reader, and when](named-readers.md)
- [Stream frames: rows or columns, and the codec](stream-frames.md)
- [Readers that fall behind](stream-catch-up.md)
- [Streams from the replica in the reader's rack](rack-local-streams.md)
- [The Kafka gateway](kafka-gateway.md)

## History

- [History metadata: segments, markers and stamps](history-metadata.md)
- [Tiering from memory](tiering-buffer.md)
- [Writing and reading Parquet](parquet-writer.md)
- [Arrays, maps and rows](nested-types.md)
- [Compaction and bases of small buckets](compaction.md)
- [When a bucket gets a new base](base-policy.md)
- [Recovering from a damaged base](damaged-bases.md)
- [History with 10,000 active tables](many-tables.md)
- [Telling the blob store from an empty directory](blob-store-identity.md)
- [Requests to a throttled blob store](blob-store-throttling.md)
- [Deletions in the blob store](deletions-in-the-blob-store.md)
- [Backing up the blob store](backups.md)
- [A restored table borrows its older history](restore.md)
- [A deposed leader finishes its commits of history](commits-across-elections.md)

## Queries and other engines

- [Cold reads by column](cold-reads.md)
- [Finding a key in history](key-filters.md)
- [Projected keys and added columns](projection.md)
- [Overlapping a query's blob requests](request-overlap.md)
- [Scans of large buckets](scan-splits.md)
- [Exact statistics and older states for outside engines](iceberg-older-states.md)
- [Current rows and point-in-time joins in outside engines](outside-engines.md)
- [A jar for Spark](spark-jar.md)
- [DuckDB in the command line](sql-and-import.md)
- [Input with two readings](ambiguous-input.md)

## Flink

- [Flink: one offset per bucket, and retractions in the sink](flink-connector.md)
- [Flink: refuse a plan instead of repairing it](flink-plan-admission.md)
- [Flink: state belongs to one plan](flink-saved-state.md)
- [Flink: what the sink must hold back](flink-sink-buffering.md)
- [Flink: synchronous lookups by default](flink-synchronous-lookups.md)

## HTTP

- [Pages, many writes and readers over HTTP](serving-api.md)
- [The HTTP gateway's memory](http-gateway.md)
- [HTTP connections at the limit, and responses that fail](http-connections.md)
- [Monitoring answers while HTTP requests pile up](http-slots.md)
- [Lookups over HTTP without a thread per request](http-lookups.md)

## Tests

- [The simulator](simulator.md)
- [An independent check of the promises](promise-check.md)
- [A model-based test over random tables](model-based-test.md)
- [Checking the promises at a million writes a second](benchmark-checker.md)
- [Benchmarks of single components](component-benchmarks.md)
- [The 30-minute soak](soak.md)
- [Restoring the tests that were eased](eased-tests.md)
- [An independent check of release 0.4.0](independent-check-0.4.0.md)
- [The checks before release 0.4.0](release-0.4.0.md)

## Reviews

- [Design review](design-review.md)
- [Package layers and the client's API](package-structure.md)
- [Caveats that hid wrong results](caveats.md)
- [Outcomes of the known limits and leads](known-limits.md)
- [Outcomes of the 67 open bugs of release 0.3.0](bug-outcomes.md)
