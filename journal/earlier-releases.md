# The changes of earlier releases, in full

The [changelog](../CHANGELOG.md) has the upgrade steps that still hold. These are the complete lists from the time of each release, with every fixed bug.

## 0.3.0

### Losses, fixed

- A restore waits for a stopped node or a store that refuses writes, and survives a forced recovery. It used to delete its copy, even of a purged source. `table purge UUID` cancels it, and the health has the problem `restore_failing`.
- The backup runs `table list-restorable`, which writes a lost commit marker again, also of a table that an earlier release dropped. Add it to existing backup scripts.
- A restore pins another cluster's table against that cluster's collection, retention and purges.
- A purge keeps the files for `history.plan-lifetime`, so a backup in progress stays whole. `table list-restorable` lists an unreadable table with its `error`.
- `node remove --lost` no longer applies a purge, a drop or a shorter retention that was never committed, and acknowledges no retry of a change that it has undone.
- A disk that returns after `node remove --lost` has continued without it catches up. An HTTP stream from a lost epoch gets status 409, and one from beyond the end 400, instead of being cut.
- `node confirm-disk --force` recovers an original disk that counts as old because a copy of it has run.
- A data directory counts as old at every path of its machine once a copy of it has taken a write, so a backup from before a move no longer serves.
- A new epoch refuses the positions beyond the offset at which older disks diverged from history, and a conflicting bucket serves no stream or scan.
- A bucket on restored or older disks no longer takes writes at offsets that history has used, which left the changelog with the WAL. It stops until `node confirm-disk --force`. If older disks have run against a newer history, run `audit`; a table with differences must be restored from history or loaded again.
- A table whose purge `node remove --lost` has undone is restorable while its files exist.
- The retained copy of a purged source is listed, and restorable by its name.
- A restore deletes the uploads of its failed attempts.
- A restore with `--skip-old-history` needs no changelog file from before the newest bases. If such a file keeps an earlier copy incomplete, restore that copy with the option.
- A cancelled restore does not start again after an election.
- Every file of history is read back and looked for before it is committed, so a failed upload no longer loses the files that it replaces.
- An outdated copy of the blob store counts as down. It takes no commit or compaction, and no restore returns its rows.
- A missing or damaged changelog file is repaired while the WAL has its changes.
- An expiry in progress no longer removes history after the retention was extended. A shorter retention needs its confirmation also through a node that is cut off.
- Compaction no longer makes a wide table's history unreadable. Files that failed with "its footer length is" are intact, and this release reads them.
- History in a directory with `?` in its path is readable.
- A partial `INSERT` in Flink writes the columns that it names, also if a computed or metadata column is declared before them.
- A paused TaskManager no longer overwrites a sink with old rows: the server fences replaced subtasks.
- Flink's `CREATE OR REPLACE TABLE` no longer drops a table before the statement is refused.
- Damage to a node's cached metadata, or an I/O error, no longer makes it delete intact replicas.
- An outdated replica is no longer elected after a bucket has moved away and back, on an old disk of a former sole replica, at a data directory's former path, or after a majority has detected its data loss.
- The Java client's `close()` waits for submitted writes on an interrupted thread too. `node drain` succeeds only on the controller's word.
- The runbook's backup no longer overwrites a copy with a damaged file, and survives an interruption of its last step.
- A purged table accepts no write, even if a host returns with an older disk.

### Wrong answers, fixed

- A second restore from another cluster no longer returns the state of the first.
- The part of a table that a restore had written when a backup ran is no longer restorable.
- An incomplete listing of the blob store no longer makes a table's history look empty.
- `audit` reads every changelog file and base, also where the hot log has the changes, and reads their metadata, including Iceberg's, without the cache.
- Missing or damaged metadata of history is repaired. A restore also derives the lost range indexes and base pages of a dropped table, or of another cluster's.
- A stream no longer starts at changes that have expired but are still in the hot log.
- After `node remove --lost`, a column whose addition never committed no longer takes the index and the values of another column, or stops tiering.
- Flink's event-time windows no longer drop rows of a snapshot or a backlog.
- With an idle timeout, a Flink source subtask without buckets no longer closes all event-time windows, if the source or a chained operator generates the watermarks. Start an affected job again without state.
- A Flink sink reverts the join results that it wrote after the restored savepoint, or in a drain that failed.
- A Flink source keeps its start offsets through the adaptive scheduler's restarts and a JobManager failover, also in a batch job.
- A DataStream sink keeps a key's order in the runtime mode `AUTOMATIC`, and with another parallelism than its input.
- A failover no longer leaves the earlier results of a lookup join in a Flink sink.
- A bounded streaming query in Flink no longer overwrites or deletes rows with its transient results. It writes at the end of its input. Read rows that it has deleted with `scan --as-of`.
- A Flink sink keeps a row that moves between the statements of a statement set, and applies the deletes of a join that selects a time or a metadata column.
- A Flink sink deletes the row of a plain lookup join whose match was deleted first.
- A Flink union or statement set no longer reorders the changes of a global aggregate or Top-N beside a parallel branch.
- Flink aggregates from `latest` or a time no longer retract rows that they never counted. Start such a job again without state.
- A Flink job that resumes after a stop-with-savepoint no longer writes its last checkpoint interval again, over other writers' changes.
- A Flink batch lookup join no longer fails between broadcast joins or scalar subqueries. It disables an optimization in its session.
- A Flink job fails instead of giving a wrong result if a retraction depends on metadata columns, or on a filter with a random number, or if rescaling would reorder updates in an asynchronous lookup join.
- A Flink job fails at its start if `add-column` has reordered the columns of its state. It used to write wrong rows.
- In Flink SQL, `'sink.buffering' = 'none'` acts as `retractions`, unless it keeps the plan of a savepoint.
- A lookup join compares -0.0 and UUIDs like SQL.
- Without progress markers, a Flink sink holds a delete as long as any other retraction, so a slow lookup no longer shows an update as a delete.
- A Flink job fails if a declared loss may have dropped its writes, and if a write is rejected while it is idle or stops with a savepoint.
- A named reader with `--from snapshot` gets the rows of buckets that it gains. A stream from a time no longer starts early while commits stall or a leader hands over.
- `import` reads `1 234,560`, Parquet decimals of over 38 digits and Spark's legacy calendar exactly. It stops at a damaged page, a joined file with another header, and quotes that would join rows. `--single-header` imports a row that only resembles a header.
- `import` reads `1,234e-05` with a decimal comma, not as 1234e-05.
- On an event loop, a write that names a column which another client has added fails as `UNAVAILABLE`, and succeeds when submitted again. It used to be `INVALID_ARGUMENT`.
- A large whole `float` or `double` keeps all its digits in an integer or decimal column.
- A repetition with an idempotency key no longer applies twice if the previous one was refused or failed while nodes were paused, or if it is delayed in the Java client, on its way from there, or in a node, also behind a pipelined HTTP request.
- A Java scan includes a column that was added while it was planned. Reload a cache that such a scan filled.
- `Lodestar.createTable` throws `OutcomeUnknownException`, not `UNAVAILABLE`, if it cannot open the table that it has created.
- A replica no longer loses idempotency keys if it restarts twice after damage to its WAL.
- The Java client's idempotency keys are per caller, and the same as that caller's over HTTP.
- The order of a write's conditions no longer makes its repetition a different write.
- A conditional write that does not match a key from before the upgrade gets an unknown outcome, no longer the status for no effect.
- A majority of outdated disks no longer serves if they are backups at another path of the same machine, or were wiped before the controller knew the bucket's first leader.
- After `node remove --lost` of a minority, streams and positions beyond published history continue if the survivors prove that nothing was lost.
- A node with an unreadable WAL rebuilds it from its peers, if all of its groups have leaders. A sole seed's first start waits until it can write to the blob store.
- A sole seed with an empty disk rejoins running peers even if its blob volume is not mounted.
- A sole seed with an empty disk finds its cluster also if `seeds` spells its host differently from `address`.
- Several seeds that all have empty disks rejoin their running cluster instead of creating a second one. A new cluster forms up to 2 s later.
- A removed node that starts with replicas of a dropped table exits with 0 instead of 70.
- `table list` and Flink's catalog no longer show the outdated tables of a node that is cut off.
- A delayed upload no longer revives a purged table.
- `/ready` and the health wait for a replica's log and for the controller's replica, which `node list` now counts as recovering.
- The health has the new problems `writes_stalled`, `history_damaged`, `controller_under_replicated` and `disk_stalled`; reload `deploy/prometheus-alerts.yaml`. It is no longer briefly healthy after a restart in a blob outage.
- A lost bucket with one replica gets advice, and no longer keeps its node unready.
- The status page shows the rows and the history lag that a node cannot know as unknown or as a lower bound, rounds the row bound up, and counts writes whose condition fails.
- Python's `row_filter` and `keys` are exact, also for nulls, NaN and -0.0, and in `load_table(...).scan`.
- Python verifies the checksums of files, and Spark those of pages.
- `join_as_of` no longer gives nulls to the newest events of a live source.
- Each query of a Spark DataFrame of `NAME` reads the newest commit, or fails. It kept the rows of its creation, so run again long-lived stream-static joins. For fixed rows, read `NAME@TIME`.
- PySpark refuses time travel options on a view, once `lodestar_iceberg.spark` is imported.
- A Spark stream fails if it would omit older commits or resume on another table, and no longer skips commits of a table with a retention.
- `sql` compares quoted literals exactly, exports -0.0, prints infinite times as such, and refuses local Parquet columns that DuckDB would misread.

### Crashes and hangs, fixed

- HTTP lookups of sparse, wide rows, HTTP streams of history, and listings of many named readers no longer exhaust a node's heap. Unread HTTP responses have a limit.
- A restored or rebuilt index is flushed before it serves, so a restart during a blob outage no longer leaves its table unavailable.
- `node remove --lost` works on a full disk.
- After a stall, the controller no longer refuses a new table or a drain because it takes running nodes for stopped.
- Paused clients no longer block the lookups of others.
- The Java client's `close()` leaves no future without a result.
- An index merge that does not fit on the disk no longer stops a shard's writes and lookups.
- An idle shard no longer evicts from its row cache without end.
- A graceful stop of the controller's leader no longer fails HTTP commits of named readers. A paused node no longer applies a commit or deletion whose HTTP client has disconnected.
- Idempotency keys survive an outage whose first leader stops or hands over. For that, an idle bucket with keys logs an entry every 10 s.
- An HTTP node that has missed a drop and a creation no longer answers 404 for the new table.
- On Linux, an HTTP stream whose client has vanished ends after 60 s instead of about 15 minutes, and frees its slot.
- A table creation that waits for a cluster's first start is no longer refused.
- A chunked HTTP request no longer reserves the memory of the longest body, which kept out other requests.
- A graceful stop completes the HTTP requests in progress. It closes the HTTP port first, so `/ready` and `/health` are then refused, and it can take `shutdown.timeout` longer. A starting node holds HTTP requests for up to 30 s before it answers 503.
- A damaged TLS handshake is retried, and no longer ends a stream.
- `table restore` and `restoreTable` return only once every bucket serves.
- A long audit or index rebuild continues after its files were compacted and collected.
- Elections of the controller no longer keep garbage from being collected.
- Tiering, compaction and readers no longer exhaust the heap on wide tables, or on large values in many columns. A node that kept exiting for this reason now tiers its backlog.
- The replicas of a wide table share its columns in memory, and those of a new table no longer store the columns that it was created with.
- A full follower no longer blocks the epoch after `node remove --lost`, also if the leader's uncommitted entries exceed its reserve. An unreadable `reserve` file no longer makes a WAL count as full.
- A new leader frees full disks before it serves. A bucket with a large backlog used to stay down until a disk was enlarged.
- A connection that is dead in only one direction no longer stalls buckets or streams, and the retries of a control call no longer reuse a dead one.
- History no longer stalls because the controller keeps changing its leader on machines without spare CPU.
- A bucket with one replica is tiered through another node while its own cannot reach the blob store.
- A node no longer reads an old commit for half a plan lifetime after the store has lost markers.
- A restore that waits for its source to be tiered survives an election after its client has exited.
- Tiering keeps up with a small `tiering.size`: a long backlog gets larger files.
- A full or `noexec` temporary directory no longer halts nodes at their first tiering.
- Uploads to S3 no longer pass through files that every local user can read.
- A graceful stop no longer halts if it overlaps the node's first deletion from S3.
- Scans on S3 no longer fail because of one node's wrong clock, or on a missing base with several endpoints.
- A lookup join no longer restarts forever on a value above the key limit.
- A Flink savepoint of 0.2.0 resumes if its job scans a table with and without a filter on the key.
- Streams with different bucket sets or with large values in many columns, large writes to many tables, and long HTTP URLs or headers no longer exhaust a node's heap. Nor do repeated large values exhaust that of `import`.
- An intact data directory no longer counts as lost after a move and its reversal, a start without its volume, or a start of 0.2.0.
- Scans and streams fail, instead of hanging, when the Java client closes or a read of history throws an `Error`. An interrupted `openStream` leaks no stream.
- The results that short-lived clients leave behind no longer halt the replicas or fill the heap. A cluster in that state starts.
- Changes to a wide table no longer halt the controller's nodes. A cluster in that state starts.
- A restart no longer suspends the expiry of idempotency keys.
- A change of leader no longer fails the writes of a client that had been idle.
- `table list`, `sql` and Flink's catalog work with any number of columns in the cluster.
- An administration call that waits through a restart of the controller is no longer refused because of older changes.
- Outside engines read a blob store that has moved. For a move under an earlier release, restore the tables.
- A leader whose port is blocked, or whose messages or large packets are lost, is replaced although its heartbeats are answered.
- A node hands over its buckets, and the status says so, if a read, write or fsync of its index hangs.
- A node with a read-only disk halts, and one whose disk hangs is replaced after `repair.delay`.
- The controller's replicas are spread over racks like a bucket's, and both are spread even if `balance.enabled` is off. The cluster is degraded until those moves are complete.
- An election of the controller no longer restarts `repair.delay`.
- One spare node repairs a group of five that has two failed replicas.
- A crash or reboot just after a table's creation no longer counts as a lost disk, which left buckets without a leader, also after `confirm-disk` or `--lost`.
- `import` reads `BYTE_STREAM_SPLIT` in all Parquet columns. `sql` prints unnamed structs, and imports the databases that it exports.
- `sql` exports a `DECIMAL(18,18)` column as valid JSON.
- A restore whose name another table took before a forced recovery ends, instead of being retried for good.
- A scan or snapshot of selected buckets works while another bucket has no leader.
- A Spark stream of a table without writes survives its compaction.
- Spark reads tables named `history`, `files`, `entries` or `snapshots`, and `NAME_changelog.snapshots`.

### Upgrading from build 4e0750cc

Stop all nodes, and upgrade them and the clients together. From 0.2.0, also follow its steps.

- Upgrade every cluster that shares a blob location before you restore from one into another, since earlier releases ignore pins. Let such restores complete before the upgrade; they get no pin afterwards.
- A `tiering.interval` above 90 s acts as 90 s, which keeps the lag of history within five minutes.
- A purge frees the blob store after `history.plan-lifetime`, no longer at once.
- A reader whose position is below `earliest_offset` now fails even if the hot log has its changes. Restart it with `--from snapshot`. A script that saves the hot logs after the loss of the blob store needs `changes --include-expired`.
- With S3, delete `s3fileio-*.tmp` from each node's temporary directory: these files can hold rows. A prefix with `?` or `#`, which never worked, is now refused.
- The default of `tiering.threads` is lower on a node with less than 2 GiB of heap.
- Flink: submit jobs from a machine that reaches the cluster. A sink now starts only while all buckets of its table are available.
- Flink: with checkpoints, the results of lookup joins and of functions such as `NOW()` wait for their checkpoint. Such a job, and one whose table has a `WATERMARK` clause and either has computed columns or is read twice, may need an option to resume its savepoint.
- Flink: in a job without progress markers, a delete takes until the next checkpoint, or `request-timeout`, instead of one second.
- Flink: the statements of a statement set that write one table share a writer if one can retract rows. A key is then deleted only when no statement has it. A job that resumes an earlier savepoint keeps its separate writers; start it without state if keys move between its statements.
- Flink: two jobs that descend from one savepoint can no longer write one table at the same time. Start the second without state.
- Flink: instead of `REPLACE TABLE`, use `DROP TABLE` and `CREATE TABLE`. Use one `LodestarSink` object per input, and pass a `WatermarkStrategy` to `LodestarSource.withWatermarks`.
- Delete the setting `lease`, which could serve stale rows and is now refused.
- After a reboot, a bucket with one replica waits for the controller, and a controller with one replica for the blob store and all nodes. `node confirm-disk` ends the wait.
- `import` stops at a Parquet timestamp with digits below a microsecond, unless it gets `--truncate-timestamps`. A file with UTC nanoseconds, or without that option with `INT96`, is copied to the temporary directory.
- `import` stops at a total above a footer, and at a `1.234` or `1,234` that only rows beyond a repeated header decide. `sql` unescapes `\x00` when it reads JSON into a `BLOB`, also in a list, struct or map, and in `IMPORT DATABASE`.
- A named reader refuses a commit beyond a bucket's end, so a commit of plain offsets needs the buckets' leaders. Check `readers NAME --buckets` for an `offset` above `end_offset`.
- `sql` escapes every byte of a `BLOB` in `COPY` to CSV or JSON, and refuses to compare a `FLOAT` or `DOUBLE` with a quoted number that it would round.
- If replicas share a rack although another has room, they move after the upgrade, also with `balance.enabled` off. Wait until the cluster is healthy before stopping a rack.
- `import` refuses scientific notation in `DECIMAL(p,0)` columns, in `DECIMAL` keys, and in JSON numbers for integers. Write all digits.
- Java programs that share idempotency keys must use credentials of the same caller.
- A cluster with very many wide tables needs enough heap for their definitions before it accepts another table or column.
- Update backup scripts to the runbook's new commands.
- `table list`, `listTables` and `GET /v1/tables` need a controller majority. To test for one table without it, open that table.
- Iceberg snapshot ids are no longer commit sequences. Take those for `VERSION AS OF` and `start-snapshot-id` from `NAME_changelog.snapshots`.
- Install the Python package again, and escape a literal `_` in a `like` pattern. Add the checksum setting to Spark sessions that do not use `create_spark_settings`.

### Results of earlier releases that may be wrong

- A table that was restored twice from another cluster may have the state of the first restore, and one from a backup that overlapped the table's own restore may lack rows. Compare `table buckets` with the source, and restore again.
- A backup that overlapped a purge has markers without files for that table. Delete them to get its previous state.
- `audit` may have missed lost files, so run it again. If a node ever used a copy of the blob store, first add the objects that only the copy's `tables/` has to the store.
- A restore made while a node had such a copy may lack writes. Repeat it while its source exists.
- If an `add-column` was in progress when the controller lost its majority and `node remove --lost` followed, that column may show the values of another, and tiering may fail with "value columns; the file's schema has". Check the last columns, and copy the rows into a new table.
- A Flink `INSERT INTO t (columns)` may have set other columns to null, if `t` declared a computed or metadata column before a named one. Read their values with `scan --as-of`, write them back, and repeat the statement.
- A Flink sink may be wrong after any of the Flink bugs above, such as event-time windows, a paused TaskManager or an older savepoint. Run the job again without state into an empty table.
- Import again any file with three decimals after a space or apostrophe, Parquet decimals of over 38 digits, Spark's legacy dates, pandas' least or greatest timestamp, several headers, or unpaired quotes between tabs or `|`. Delete the rows with wrong keys first.
- Import again any file with a decimal comma and three decimals before an exponent, such as `1,234E+03`. Those numbers, and others with three decimals in that file, may be a thousand times too large.
- Import again any Parquet file with UTC nanoseconds before 1970 that `--truncate-timestamps` rounded up. Repeat an `EXPORT DATABASE` to CSV that has empty strings or bytes.
- Import concatenated files again one by one, and delete the rows that their titles, totals or padded keys created. Export again to CSV or JSON any `BYTES` column that `COPY` wrote, and import it again.
- Rebuild a cache whose named reader gained buckets under `--from snapshot`, or whose stream started at a time during a stall.
- A keyed write may have applied twice if a repetition came near the end of `session.timeout`, after a refusal or after WAL damage, or over both Java and HTTP. If two Java callers used one key for equal writes, only one applied. Compare the changelog with the writes' source, and correct the rows.
- Run again Python scans with a `row_filter`, `join_as_of` on live events, and `sql` queries with quoted fractions or on Parquet files with decimals of over 38 digits or Spark's legacy dates.
- The output of a Spark stream of a changelog may lack changes. Rebuild it from a batch read.

## Build 4e0750cc

This build reports the version 0.2.0, but has other formats and protocols than that release.

### Wrong answers, fixed

- A projection or filter on a later key column read it as null in untiered rows and in `pollBatches`, and so in scans, SQL, HTTP and Flink.
- A delayed disk read could return, and cache, a deleted row.
- An added column is null in old rows, also through an older `Table`, HTTP and `readColumn`. After a forced recovery, it could show a forgotten column's values.
- `sql` and `import` no longer depend on the machine's time zone or locale. `SHOW TABLES` lists every table.
- Spark's `min` and `max` of `_offset` and `_timestamp` are right. The view `NAME@TIME` gives an older state, also under retention.
- One wrong clock no longer makes reads by time omit writes, or hides the history lag.
- A client of a node that is cut off no longer omits or denies a column that was added meanwhile. `lodestar sql` does not deny a new table there.
- A read by time no longer omits writes if a replica moves during its search.
- `sql` prints nested timestamps before 1583 exactly.
- Positions carry the table's UUID and each bucket's epoch, so a reader or a Flink job fails instead of skipping changes.
- The Flink sink deletes a row that loses its match in a join, and still deletes after a column is added.
- Rescaling a Flink lookup join no longer reorders a key's changes.
- A Flink job no longer stops reading some buckets after it restores an unaligned checkpoint from its first moments.
- Filters and conditions compare exactly. `-0.0` keeps its sign. An increment whose result is not finite is rejected.
- `import` decides number formats by the whole file, and reads PostgreSQL's `COPY` text.
- `import` no longer skips a CSV row whose quoted key is blank, and accepts Parquet files with the least timestamps or a column `file_row_number`.

### Losses, fixed

- A drop frees the name only once every bucket has stopped serving, and a delayed administration call no longer acts on a later table.
- A dropped table stays restorable for 7 days. New: `table list-dropped`, `table purge` and `table drop --purge`.
- No wall clock can expire history early.
- A node whose blob location lacks the cluster's identity, such as an empty mount point, treats the store as down.
- A restore waits for untiered changes and verifies its copies. A missing or damaged base is recomputed.
- Idempotency keys survive `node remove --lost`. New: `node confirm-disk` resumes a rebooted node without that command, which is now refused for a node that any member reaches.
- A forced recovery of the controller no longer lets an uncommitted change displace a committed one, or delete a kept table's named readers.
- An administration call or restore that may still take effect has an unknown outcome, also if it is interrupted.
- Only its owner moves a named reader, and `changes --reader` commits only what a pipe's consumer has read.

### Availability and security

- All buckets of a failed node regain three voters at once, before their indexes are copied, so a second node may stop during a repair. `repair.max-moves` no longer limits repairs.
- An index is copied from all peers at once into run files, at the rate that disk and network allow, and resumes after a restart of either side. So does a load from history. `index.rebuild-rate` is unlimited by default, is no longer divided among the shards, and does not slow replays. A damaged block costs its key range instead of the replica. New: `index.peer-copy-rows`.
- Replicas are placed by bytes, only where they and their merges fit. A filling disk sheds replicas before it refuses writes.
- Overload queues at the clients, in fair order. Writes used to be refused and sent again, so hundreds of clients lost most of the throughput.
- A leader that is cut off from its peers releases its clients half a second sooner. A node that is still fetching its log gets no leadership, and its catch-up is paced.
- Above 16 nodes (`controller.complete-nodes`), the others store only their own placement. A client fetches the routes of a large table as it uses them, and its idle connections cost it no time.
- With one link cut, a node reaches the controller through another node, and its followers tier for it.
- A controller that loses its majority while it gains a replica can be recovered.
- A rise in the write rate no longer stalls a shard for seconds. All disk work shares the device by class and backlog.
- A node whose fsyncs are much slower than its peers' hands over its buckets within 3 s; it took up to 20 s.
- Requests wait at a replica for up to 100 ms during an election, instead of being refused and sent again.
- A leader keeps up to three times `wal.retained-size` for a follower that is down, so that a short outage needs no rebuild. Allow that much disk.
- With TLS, a reconnect continues the pending handshake, so a slow node does not accumulate abandoned ones.
- `table buckets` no longer prints too low a tiered offset after a restart.
- A leader that is elected on a full disk starts to tier, and so frees the space.
- With `index.direct-io`, shards submit index reads from their event loops. A row cache that is smaller than the index prefers the rows of led buckets, so a new leader starts with fewer cached rows.
- Nodes that share `/dev/shm` and a data path no longer overwrite each other's witness.
- A leader whose only reachable followers are recovering steps down, so that `node list` shows the outage.
- Readers follow a failover at once, and catch up as fast as the network has room for, also with thousands of buckets on a node. Streams are encoded on several threads.
- Large rows on many buckets, many sessions, a WAL of small entries and a large index no longer exhaust the heap. New metrics: `memory_used_bytes` and `memory_limit_bytes`.
- Idempotency keys no longer take a bucket's sessions, so they cannot lock out other writers. A bucket holds eleven times as many.
- The status page, `node list` and the alerts share one health, which covers refused writes, an unreadable blob store and overdue history, and names the tables. A new table raises no alarm.
- The status page shows each table's size, history lag, readers and hottest buckets, works by keyboard, and keeps its token and selected text.
- The new permission `monitor` allows `/metrics` and the status page without access to rows. `lodestar_writes_total` and `lodestar_lookups_total` have a `table` label; use `sum without (table)` for the former series.
- Idle HTTP clients no longer keep out `/health` and other requests.
- Files are private, access ends when credentials expire, and every frame has a checksum.
- New metrics, with alerts: `clock_offset_seconds` and `clock_verified`.

### History for analysts, and its audit

- A filter on the bucket key reads only its buckets, in scans, SQL, HTTP and Flink. Filters have `IN`.
- Scans divide a large bucket among threads, use bounded memory, and continue where they were after a failure. A query's blob requests overlap.
- The Python package `lodestar_iceberg` reads a table's current and older rows with PyIceberg.
- Spark and Python prune by key, with `POST /v1/tables/NAME/buckets` and the views `NAME@bucket=B`.
- Point-in-time joins in `lodestar sql`, Spark and Python.
- Nodes audit their replicas against history continuously. New: the settings `audit.*`, and the metrics `audit_*` with three alerts.

### Compaction and restore

- Compaction works by levels, so that 18 months on 50,000 buckets stay below 1,000 metadata segments. It also joins the small ranges of existing history.
- A restored table serves once it owns its current rows, and copies older history in the background. Its source is pinned meanwhile, so a restore from a running
  table has no time limit. New: `table list-restorable`, `table list-restores` and `table restore --wait`.
- Restores and compactions continue through a controller election.

### Serving

- From five nodes on, a client has one connection per node instead of per shard. Live streams recover sooner after a node's machine stalls.
- `bench` on several machines continues if it loses a generator. Cold reads follow redirects of the blob store.
- HTTP gains `multi-write`, `scan-bucket-key`, named readers and `buckets`, which `scan` and `changes` also take as `--buckets`.
- A scan by bucket key takes a row limit and a key to continue after: `get --limit --after`, `Table.scanBucketKey` and HTTP.
- A failed batch names its operation. `GuardFailed` and `NotFound` have a second component, `operationIndex`; add it to record patterns. The CSV output of `write` has a fifth column, `failed_op`.
- `cluster start --port` gives each new node its port plus 80 for HTTP.
- The Flink connector has the metadata columns `timestamp`, `bucket` and `offset`, and refuses releases other than 2.3.x.
- Refusals for a full WAL or disk, or for a lack of credit, name the value and the limit. Errors for a damaged WAL segment or a truncated history document name the file and the cause.
- The release archive has the Flink connector in `flink/` and the libraries' notices in `third-party/`, and no simulator or test doubles.
- The runbook has steps for backing up the blob store, and for restoring from that backup.

### Upgrading from 0.2.0

The wire protocol has changed: stop all nodes, and upgrade them together with all clients. Recompile Java programs. Stored data opens
as it is, but 0.2.0 cannot open it afterwards. A directory of `cluster start` keeps its settings, so delete the removed ones from its `cluster.json`. Run NTP, because reads by time fail unless most clocks agree within 250 ms.

`lodestar bench` exits with 3, and reports no rate per core, after a missed limit, a saturated generator, a noisy host or unchecked results. Scripts that only test correctness should accept 0 and 3. It also compares the replicas' indexes, and counts readers in a stall. New fields: `burst_weight`, `limits.request_stall` and `max_catch_up`.

These results of 0.2.0 may be wrong, and do not repair themselves:

| Result | Step |
|---|---|
| Of a Flink job that read only a later part of a key, or made a lookup join on a changelog | Run it again into an empty table. |
| Of a Parquet import outside UTC, within a day of a daylight saving transition | Import the file again. |
| Of a query that derived an older state from `NAME_changelog` | Query `NAME@TIME`. |

| Area | Change | Step |
|---|---|---|
| Blob store | New prefix `clusters/` | Allow it in S3 policies, and copy it when moving a store. |
| | Existing history, and that of a restored table, is kept for one whole retention | Allow up to twice the space. |
| | A start makes the data and blob directories private | If other users read a blob directory, share it with a group first. |
| Network | `network.client-flush-rate`, `network.peer-flush-rate`, `ClientConfig.withMaxFlushRate` and the benchmark's `max_flush_rate` are gone | Remove them. |
| Memory | One budget replaces `stream.cache-size` and `tiering.buffer-size`. `index.memory` only lowers the index's part. | Remove all three. To leave the collector more room, lower `memory.budget`. |
| | `max-connections` defaults to one per 64 KiB of heap, at most 20,000 | Set it, or enlarge a heap below 1.25 GiB. |
| Tables | A drop keeps the data | Add `--purge` where it must erase it. |
| | A drop waits for each bucket's leader | It completes by itself; create the name again afterwards. |
| | A retention that expires existing history is refused | Pass `--yes`, or call `setTableOptionsAndExpireHistory`. |
| | `6M`, `Mb` and repeated options are refused | Write `6min` or `180d`, and `MB`. A stored `retention=6M` expires nothing until it is set again. |
| | Of two concurrent `table set` calls, one may be refused | Repeat it. |
| | A restore returns before it has copied older history | Pass `--wait`, or check `table list-restores`, before you delete the source's directory or purge it in another cluster. |
| | A restore that cannot prove that it is complete is refused, as is an empty `--as-of` or `--from` | Pass `--tiered-only` for the old result. Omit empty options. |
| Java | `Table.getContext`, `Lodestar.getContext` and the undocumented classes behind them are internal | Use the API. |
| Positions | `getPositions`, `getEndOffsets` and `findOffsets` return an immutable `TablePosition` | Save it with `toString` and `parse`; offsets saved one by one are not verified. Resume old ones with `ofLegacyOffsets`, or append `,epoch:0` to their text. |
| | As text, a position is `0:12,1:7,table:UUID,epoch:0` | When editing one, keep the elements whose key is no number. Replace copies of the Python example. |
| | After an earlier `node remove --lost`, old named readers, splits and savepoints can fail | Note the offsets from `readers --buckets`, delete the reader, and start it with `--from`. |
| | A time that timestamps cannot resolve, or that is over 1 s in the future, is refused | Use offsets, or `latest`. |
| Credentials | Old named readers have no owner | Run `readers TABLE --set-owner READER=CALLER`, unless the caller is an administrator or has the reader's name. |
| | Expiry closes open connections | Replace a client's credential files in time; it reloads them. |
| Writes | After a loss, an unknown idempotency key has an unknown outcome for `session.timeout`, and while it is repeated | Bound retry loops. |
| | Digits below a microsecond are refused in text and in keys, and count in comparisons | Truncate such timestamps. Compare a `FLOAT` or `DOUBLE` with the digits that it prints as. |
| Import | A file that lacks columns is refused | `--missing-columns null` replaces rows as before, and `keep` updates them. |
| | Other ambiguous input is refused | Pass the option that the error names: `--decimal-separator`, `--dialect`, `--quoted-empty`, `--apostrophes` or `--truncate-timestamps`. |
| | Under a quoted header, `""` is an empty string if other empty fields are unquoted | Pass `--quoted-empty null` for the old result. |
| | A pipe is first copied to a temporary file | Allow that much space. |
| CSV output | The value `'=A1` prints as `''=A1` | Pass `--csv-verbatim` for programs. |
| HTTP | A repeated parameter or header gets status 400 | Join conditions with `AND` in one `where`. |
| | Scans and streams refuse HTTP/1.0 | Behind nginx, set `proxy_http_version 1.1`. |
| Iceberg | `NAME` and `NAME_changelog` fail if they may lag by over five minutes | During an outage, query `NAME@tiered` or `NAME_changelog@tiered`. |
| | `NAME_snapshot` is refused, because it looked like the current rows and was hours old | Query the view `NAME`, or call `scan_rows` of the Python package. For the bases, load the table that the view's property `lodestar.base-table` names. |
| Flink | With checkpoints, the results of joins and aggregates are written when their checkpoint completes | Shorten the interval. `'sink.buffering' = 'retractions'` has the old latency, and the risk of intermediate results after a failover. |
| | The sink can add a shuffle and state, and delays deletes | In DataStream jobs, add `withProgressMarkers()` to sources, and `withBuffering(Buffering.NONE)` to insert-only sinks. If a savepoint does not map, `'sink.buffering' = 'none'` restores the old plan. |
| | Streaming lookup joins are synchronous, which measured about 80 times slower, and refuse a savepoint with lookups in flight | `'lookup.async' = 'true'` is the old behavior; see when it is safe. |
| | A sink with only some columns that can get retractions needs `sink.delete-mode` | `columns` is the old behavior. |
| | Declarations that cannot be honored are refused | Declare the type that the error names. |
| | `ClusterAddress.fetchSchema` is now `fetchDefinition` | Create a `TableBinding` with `bindTable`. |

## 0.2.0

- A node starts on a full disk, and frees it by itself: it drops its tiered WAL without an index flush, merges its index earlier, and stops appending as a follower. Each WAL keeps a `reserve` file of up to two segments for that.
- A node that was cut off finds the controller again even if all nodes that it knew are gone.
- If a majority was lost while a new replica was catching up, that replica could diverge and stop serving. It now starts again from an empty log.
- If a majority was lost while a move was being cancelled, two survivors could both lead. Fixed.
- `node remove --lost` works through a node that has missed the lost node's join, and informs members that this node did not know.
- A node gets the tiered offsets of its own replicas from the controller, instead of reading those of all buckets from the blob store.
- `blob.s3.endpoint` takes a list of URLs, over which requests and cold readers are spread. Slow S3 requests are sent again after 2 s.
- Cold reads from S3 use requests of about 4 MiB, which an erasure-coded store serves with less internal traffic. They buffer up to 140 MB, not 80.
- On a saturated link, a node suspends streams so that a hot bucket's writes no longer time out. The readers catch up afterwards.
- A full disk releases its tiered WAL without an index flush. It used to stay full, because the flush needed space.
- A bucket whose only logs were on lost nodes continues from history, if its other replicas never had a log.
- An administration call that one node refuses, while its attempt on another is unanswered, now has an unknown outcome. It was reported as refused, and could still take effect.
- A node that was cut off before a table was created no longer tells clients that the table was dropped or does not exist.
- After a forced recovery of the controller, a column that only a surviving bucket knows is added to its table again.
- After a clock had been ahead, the survivor of a lost majority could keep uncommitted changes in place of published ones. Fixed.
- A bucket whose survivor leads in a lower term than a lost node did is repaired.
- If a majority is lost during a move, surviving learners vote too, so the most complete log wins, and no survivor waits for a voter that has left.
- A replica counts as recovering until the end of its recovery is on disk.
- Under load, a restarted node regains its buckets over `balance.leader-ramp` (50 s) instead of all at once.
- An index that is larger than memory spreads its flushes, merges and deletions over time, which shortens the slowest lookups.
- Cold reads, as-of scans and bases keep many S3 requests in flight. A request times out only after 10 s without data.
- Readers that fall behind are paced, and catch up from a cache of up to a minute. `stream.cache-size` defaults to 5% of the heap, at most 1 GiB.
- A node hands over its buckets if its disk is much slower than a follower's, and does not take them back while it is slow.
- Lookups overtake a shard's writes, and ask one follower instead of two. Shards avoid the cores that handle device interrupts.
- A scrape of `/metrics` no longer pauses the server to search for deadlocks. To upgrade, replace other `jvm_threads_*` metrics with `jvm_threads_current`.
- On a network with a round trip of milliseconds, writes and their results share packets for up to 20 ms.
- `shards` defaults to a quarter of the cores, but at least 2 from 4 cores. Existing nodes keep their count; set it on new nodes to match them.
- A new controller leader of a large cluster is no longer deposed while it reads the nodes' reports.
- Hot buckets of one node are spread before its other leaders.
