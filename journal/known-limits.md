# Outcomes of the known limits and leads

Build 4e0750cc had these documented limits, eased tests and unconfirmed leads. Each open bug that is linked here has an expected-failure test.

| Item | Outcome |
|---|---|
| **Loss** | |
| A lost changelog file is not repaired from the WAL | [Fixed](bugs/lost-tiered-file-is-not-repaired.md), also [for metadata](bugs/lost-metadata-is-not-repaired.md) |
| Restored disks that no witness exposes | [Refused, or undetectable](bugs/restored-disks-lose-writes.md) |
| A declared loss drops writes and table changes | [Open](bugs/declared-loss-drops-writes.md) |
| A named reader in a longer pipeline | [Refused](bugs/pipeline-discards-committed-changes.md) |
| **Wrong answers** | |
| `sql` casts or prints values wrongly | Partly fixed; [open](bugs/sql-casts-values.md) |
| A node that is cut off shows a dropped table | Fixed for `table list`; otherwise [open](bugs/cut-off-node-shows-dropped-table.md) |
| Rescaling with asynchronous lookups | [Refused](bugs/async-lookup-reorders-on-rescaling.md) |
| The sink's buffering levels `none` and `retractions` | [Refused](bugs/reduced-buffering-keeps-rows.md) |
| Aggregates that start without a snapshot | [Fixed](bugs/aggregate-retracts-unseen-rows.md) |
| Filters on metadata columns | [Fixed](bugs/metadata-filter-loses-retractions.md) |
| A new Flink job keeps the output of an earlier one | [Refused](flink-saved-state.md) |
| A repetition's result after a lost majority | [Open](bugs/repetition-gets-other-result-after-loss.md) |
| A majority of wrong clocks | [Open](bugs/wrong-clocks-shift-reads-by-time.md) |
| Leases with a stopped clock | [Fixed](bugs/lease-with-stopped-clock.md) |
| Bare offsets and copied positions | [Refused](bugs/bare-offsets-are-not-checked.md) |
| Nanoseconds outside the key | [Open](bugs/nanoseconds-are-truncated.md) |
| Spark's cache keeps an old changelog | Breaks no promise: Spark does not load the table again. The documented settings disable that cache. |
| A refused repetition does not renew its key | [Fixed](bugs/refused-repetition-applies-twice.md); [open](bugs/unreached-repetition-applies-twice.md) if it reaches no leader |
| A key that is repeated after `session.timeout`, or on a restored table | Breaks no promise: the guarantee excludes both |
| Wrong results that release 0.2.0 stored | They need the repairs in the [changelog](../CHANGELOG.md) |
| Keyed writes are unordered; a retry can get an unknown outcome, and such a write can apply later; a call can reach a table that took the name within 20 ms; expiry assumes an accurate monotonic clock | Break no promise of that build, whose guarantees state each condition. Those of 0.2.0 did not. No fix was tried. |
| **Availability and lag** | |
| Planning with too small a metadata cache | [Fixed](bugs/small-cache-stalls-planning.md) |
| A node crashes before its WAL has a new replica, and a second disk is lost | [Fixed](bugs/new-table-blocks-recovery.md); `NewTableScenarioTest.bucketServesAfterAnotherDiskIsWiped` passes |
| A host of a cancelled move delays a survivor without a log | [Fixed](bugs/cancelled-move-blocks-new-log.md) |
| No survivor has a log, and one is wiped | [Open](bugs/wiped-survivor-blocks-new-log.md) |
| A controller's survivor restarts just after a loss, and waits for a learner | [Fixed](bugs/restarted-survivor-waits-for-learner.md) |
| A graceful stop on a full disk does not end | Not reproduced in eight stops of that build, which each took 40 s |
| Promise checks that never finished | Not reproduced: seeds 42 and 46 with five nodes ended after 404 s and 369 s without a violation, on a busy machine of 32 cores. Both earlier runs were ended from outside, and a run injects every fault even if that takes longer than `--seconds`. The stall of three minutes stays unexplained. |
| A segmentation fault of the JVM | Not reproduced, and no attempt was made: it took generational Shenandoah with compact headers, and no launcher sets either option |
| Elections discard bases in progress | [Fixed](bugs/elections-discard-bases.md) |
| An index copy starts again during a blob outage | [Open](bugs/index-copy-restarts-in-blob-outage.md) |
| An index copy does not return to a failed peer, and history repairs no single range | Breaks no promise: the rebuild only takes longer |
| A sole replica whose node cannot reach the blob store | [Fixed](bugs/sole-replica-is-not-tiered.md) |
| History is not published without a controller majority | [Open](bugs/controller-outage-stalls-history.md) |
| Valid positions fail after a declared loss | [Fixed](bugs/declared-loss-refuses-valid-position.md) |
| A call that overlaps a restart of the controller is refused | [Fixed](bugs/restart-refuses-administration-call.md) |
| Outside engines fail on a moved blob store | [Fixed](bugs/moved-store-breaks-engines.md) |
| History lag on MinIO and lookup latency at the full load; the copy rates behind the one-hour repair | In the [known issues](../docs/reference/known-issues.md#unproven-at-full-scale), without a test: they need many machines |
| **Security** | |
| A failed restore leaves its copy | [Fixed](bugs/restart-aborts-restore.md) |
| Revoking a node needs restarts; presigned URLs and node connections outlive credentials, which expire by wall clocks; outside engines bypass grants; conditions reveal rows; `--set` shows a secret; no encryption at rest, rate limit or audit log | Break no promise; see [security](../docs/operations/security.md) |
| **Eased tests** | |
| Larger files in the cut-link seeds | [Fixed](bugs/small-files-exceed-lag.md), and the test is restored |
| The model-based test avoids known wrong answers | Restored for [Python's filters](bugs/python-row-filter-wrong-rows.md) and [exports](bugs/sql-casts-values.md). It still restricts Iceberg's Java reader, and its only fault is a pause. |
| Restrictions of the full-disk schedule | [Fixed](bugs/full-disks-block-new-leader.md) |
| No random fault of one connection, paused client or disk too small for a merge | Added to the simulator, but not to the promise check. Dead connections showed three bugs, now fixed, in [replication](bugs/lost-replies-stall-bucket.md), [streams](bugs/one-way-connection-stalls-stream.md) and [control calls](bugs/retries-reuse-dead-connection.md). The other two faults showed none. A disk that cannot merge fills up, and refuses writes until it is enlarged. |
| Three failing seeds were not in CI | Fixed: [no leader](bugs/survivor-without-replica-starts-no-log.md), [unknown key](bugs/reused-key-block-numbers.md), [slow disk](bugs/simulated-disk-stays-slow.md) |
| The promise check accepts a refused `confirm-disk`, and a reader's failure after a declared loss | The first is [fixed](bugs/new-table-blocks-recovery.md) for new tables, and the second [fixed](bugs/declared-loss-refuses-valid-position.md) for logs that are proven complete. The check still accepts both. |
| The audit's longer timeout | By reading, the test was wrong: one round at the configured rate [takes up to 135 s](continuous-audit.md), and no duration is promised |
| The wait before the final scan by time | By reading, the checker was wrong: a future time is refused, and times are promised to 1 s |
| The memory budget's margin of 1% | Pools have minimums, so they cannot add up exactly. `onlyPoolsAtTheirMinimumExceedBudget` allows only those, also at the former 1,000 MiB. |
| Fewer iterations in `AmbiguousInputTest` | Restored; it passes |
| A longer stall in `BandwidthSchedulerTest` | The test's precondition was wrong: live streams yield only after the other classes, about 5 s into the stall. Their limit ends after 1 s for every stall from 6 to 20 s, and the test now has both lengths. It does not require that of the lowest class, which rightly yields again while losses continue. |
| Refusals that the checkers tolerate | Unchanged. By reading, each is a documented refusal and no wrong answer: a time that an unverified leader stamped, a write to a full WAL, and a key whose commit a survivor may not have seen. The random check of times would still miss needless refusals of earlier times. |
| The seed of `SharedChannelScenarioTest` | Breaks no promise. In 5 of 60 seeds, the client keeps two connections to one node after a silence. By reading, a link that has left a shared connection cannot join that same one again (`NodeChannel.canAdd`). A trace later showed an idle link that was never checked; that is fixed, and the 60 seeds were not run again. |
| The seed of `NetworkPriorityTest` | Breaks no promise, since no catch-up time is promised. Seeds 1 to 16 all catch up, in 17 to 30 s where the link allows 20, with no write above 230 ms. Three still exceed the test's 26 s. |
| **Contradictions between documents** | |
| The lag bound has conditions | Fixed for [lack of CPU](bugs/controller-elections-stall-history.md) and [a sole replica](bugs/sole-replica-is-not-tiered.md); open for [the controller's majority](bugs/controller-outage-stalls-history.md) |
| `tiering.interval` can exceed the lag bound | [Fixed](bugs/long-tiering-interval-exceeds-lag.md) |
| "Never stale", and leases | [Fixed](bugs/lease-with-stopped-clock.md) |
| "Never lost", and its exceptions | Open for [restored disks](bugs/restored-disks-lose-writes.md) and [declared losses](bugs/declared-loss-drops-writes.md); [fixed](bugs/foreign-restore-loses-history.md) for borrowed history |
| "Once however often it is retried", and repetitions that do not renew a key | [Fixed](bugs/refused-repetition-applies-twice.md) for refused ones; [open](bugs/unreached-repetition-applies-twice.md) for undelivered ones |
| "Cannot drift apart", and an index that differs from history | By reading, no fault of the model causes that: an index has checksums, and the simulator compares each with the replay in every seed. The audit and its runbook are for unknown bugs and faulty memory; its test alters an index directly. |
| A Flink sink does not notice a declared loss | [Fixed](bugs/sink-misses-lost-writes.md) |
| "Never reaches a dropped table" | [Open](bugs/cut-off-node-shows-dropped-table.md) |
| Import "does not guess", yet reads `1.234` as a fraction | The [manual](../docs/reference/import.md#what-needs-an-option) now names this default. It applies only if nothing in the file suggests a decimal comma; a refusal would reject ordinary files with three decimals. |
| `sql` prints rows before an error | [Fixed](bugs/sql-casts-values.md) for `TIME '24:00:00'` |
| Readers without an owner; more replicas than racks; a long frame closes its connection | The manual is corrected. A reader without an owner has nobody to restrict commits to, five replicas cannot be in three distinct racks, and the clients send no such frame. |
| Flink's filters select buckets although they are "not pushed down" | The [manual](../docs/reference/flink.md#limits) is corrected |
| **Leads** | |
| An I/O error counts as an absent file | [Fixed](bugs/damaged-metadata-deletes-replicas.md) |
| A read error in a run file counts as damage | By [reading](deletions-on-a-node.md), it loses nothing: the range is copied again |
| Stale metadata deletes the controller's log | [Fixed](bugs/damaged-metadata-deletes-replicas.md) |
| Two empty replicas and a stale one recover on an old configuration | [Fixed](bugs/readded-replicas-elect-stale-leader.md) |
| Tiering exceeds the footer's limit | [Fixed](bugs/wide-table-footer-unreadable.md) |
| A forced recovery aborts a restore, or applies an uncommitted abort | Fixed: [the first](bugs/restart-aborts-restore.md), [the second](bugs/uncommitted-purge-after-recovery.md) |
| `node drain` trusts a stale status | [Fixed](bugs/drain-succeeds-on-stale-status.md) |
| The Java client's idempotency keys are not per caller | [Fixed](bugs/java-idempotency-keys-not-per-caller.md) |
| `close()` on an interrupted thread | [Fixed](bugs/interrupted-close-drops-writes.md) |
| A refused `CREATE OR REPLACE TABLE` in Flink drops the table | [Fixed](bugs/flink-replace-table-drops-rows.md) |
| `FencedWriter` has no format version | No bug: it is a part of version 5 of the bucket state, which no earlier build wrote |
| A failed drain leaves join rows | [Fixed](bugs/flink-failed-drain-keeps-join-rows.md) |
| A sink with another parallelism than its source | [Fixed](bugs/flink-sink-parallelism-reorders-changes.md) |
| Import accepts a JSON exponent as an integer key | [Fixed](bugs/import-silent-misreads.md) |
| Import of pandas' extreme timestamps, Parquet's JSON type, and an exponent in a decimal key | [Fixed](bugs/import-misreads-rare-values.md) |
| Import of `BYTE_STREAM_SPLIT` | [Fixed](bugs/import-refuses-byte-stream-split.md) |
| Import reads `deadbeef` in a `BYTES` column as base64 | By reading, as documented. It is valid base64, as are the `AAAA` of zero bytes, so a refusal of hexadecimal digits would reject Lodestar's own output. |
| Import rounds the integer 2^53 + 1 in a `DOUBLE` column | Breaks no promise: a floating-point column takes the nearest value, as for `0.1`. Only integer and decimal columns are exact. |
| Stray quotes with the delimiter `\|` | [Fixed](bugs/import-later-header-with-other-columns.md) |
| `?` or `#` in `blob.location` | [Fixed](bugs/question-mark-in-blob-location.md) |
| A hedged upload completes after a purge | [Fixed](bugs/hedged-put-revives-purged-table.md) |
| Unbounded unpublished ranges, snapshots for followers and reports of nodes | [Fixed](size-limits.md); [also](bugs/node-report-exceeds-frame.md) for the report in the status |
| Readers' column buffers | [Fixed](bugs/column-buffers.md) |
| Long responses to stalled HTTP clients | [Fixed](bugs/http-multi-get-wide-rows-exhausts-heap.md) |
| An index snapshot's copy of unflushed rows is outside the memory budget | [Fixed](bugs/snapshot-copy-outside-budget.md) |
| A named reader accepts a commit beyond its bucket's end | [Fixed](bugs/reader-commits-beyond-end.md) |
| Spark checkpoints of build 4e0750cc across the upgrade | They resume exactly, unless the table [was re-created before the upgrade](bugs/spark-stream-resumes-on-other-table.md) |
| `createTable` answers `UNAVAILABLE` after it has created the table | [Fixed](bugs/created-table-reported-unavailable.md) |
| The repair of a lost head revives expired changes | Breaks no promise: retention is a minimum, and the substitute has all files of those changes and its own `earliest_offset`. They expire again, as `metadataIsRepairedAfterExpiry` shows. |
| No failure handler in a stream of history | [Fixed](bugs/cold-stream-hangs-after-error.md) |
| No failure handler in the continuous audit | It now logs a failure and continues. `AuditScenarioTest.auditsContinueAfterUnexpectedFailure` injects one. |
| The creation of a restored table releases its pins early | [Fixed](bugs/creation-releases-pins-early.md) |
| A restore that never ends blocks the expiry of dropped tables | [Fixed](bugs/stalled-restore-blocks-expiry.md) |
| No advice for a sole replica after its disk was replaced | [Fixed](bugs/lost-sole-replica-has-no-advice.md) |
| A bucket's epoch start may differ from history's | No bug, by reading: each is either the end of a log that was proven complete or an end of history, so each is at or below the true common end. The lower one only refuses more positions. |
| A table that is created during a disk's replacement must be created again | Not reproduced in the simulator; [only a node that stops as the table is placed](bugs/unreported-bucket-restarts-empty.md) has that effect |
| Simulator seeds 8810129 and 62008530 time out before their first fault | The setup was wrong: no index reached the 2 MiB that `SmallDisks` waits for. Such a run now continues with more keys; runs that reach it within 110 s are unchanged. |
