# An independent check of the promises

## Problem

The simulator's and the benchmark's checkers were written with the system, and drive only the Java client. They could
share its blind spots, and neither sees HTTP, the command line, SQL, or a real loss of power.

## The promises

| Source | Promise | Checked |
|---|---|---|
| guarantees.md | P1 to P6; one change per applied operation; client order; atomic batches; an unknown outcome is in all views or none | Yes |
| client.md, http.md, cli.md | `UNAVAILABLE`, 503 and `rejected` mean no effect; an idempotency key gets its original result on any node | Yes |
| streams.md | Starts at offsets, times and the end; `CURRENT` covers earlier acknowledgments; projections; resuming; a snapshot continues without a gap; named readers | Yes |
| scans.md, sql.md | The default position covers earlier acknowledgments; as of offsets; as of a time is repeatable; filters; scans outlast compaction | Yes |
| fault-model.md, audit.md | Recovery without an operator; indexes, stream and history agree afterwards | Yes |
| client.md, fault-model.md | A refused administration call has no effect; a cut-off node does not deny a table | Yes |
| fault-model.md | Failover times, `node remove --lost`, a full disk | No |
| history.md, iceberg.md, flink.md, security.md | Retention, restore, outside readers, Flink's exactly-once, permissions | No; retention runs in the soak |

## Options for linearizability

- **A search over orders,** as in Knossos. It needs no trust in offsets, but its cost is exponential in the number of
  concurrent and unknown writes, and a run has thousands of unknown ones. Not built.
- **The changelog as the order.** Each write stores its id in the row, so the final changelog says which unknown writes
  took effect, and where. What remains is to give each read and each failed condition a position, and taking the lowest
  feasible one in order of submission is exact. Chosen. A recording of 205,000 write attempts is verified in 11 s.

The changelog is not trusted either: each change must be one write's effect under a model of the documented semantics.

## One set of checkers

The simulator first had checkers of its own, for independence. Every feature then needed two, and the simulator's were the weaker: they checked linearizability per key instead of per bucket,
counted unknown deletes instead of matching them, and did not order a client's failed conditions. The simulator now converts its records, and calls `ChangelogChecker`. The checkers still share no code with the product,
and each rule has a test that violates it. The simulator keeps its own types for rows and operations, which its scenarios use, and the checks that need its inside view, such as those of indexes and blobs.

The first run reported false violations in four tests. The shared checker put an owner without changes into bucket 0, which the promise check never noticed because it writes every owner first.
A client's failed condition on such an owner then inherited the position of its pending write to bucket 0. Such owners now have an empty log of their own.

## What it found

| Finding | Cause | Fix |
|---|---|---|
| A write with an idempotency key was applied twice, 3 s apart, after a clock jump of an hour. | Sessions expired by the leader's wall clock. | Idle time is monotonic ([sessions](sessions.md)). |
| A named reader's offsets went back by three acknowledged commits, with five nodes and a partition. | The client repeats a slow control call on another node, and the first copy was applied after the heal. Drains had the same defect. | A commit names the version that it is based on; drains have a request id. |
| A node that was starting answered 404, which means "no such table". | The HTTP port opened before the handlers were added. | 503 until the node has started. |
| A backfill from the earliest offset failed with "retention has removed" (soak). | While the hot log was complete, the earliest offset was taken to be 0, also for a stream that prefers history. | Such a stream asks history. |
| Compaction tasks failed with "has no file for offset", although nothing was lost (soak). | Expiry dropped the inputs of a queued compaction. | Compaction and expiry take turns. |
| The documented minimum of `index.memory` stopped a node with two shards. | The minimum applied per shard. | Each shard gets at least the minimum. |

For reader commits, a window of recent request ids was rejected: 10,000 readers that commit each second would overrun any
small window within a partition's length. The version costs one more call per commit, and 8 bytes per offset.

The first run with clock jumps did not show the duplicate. It was found by reading the expiry code and reproduced with
`curl`. Keyed writes had been repeated within 200 ms only; they are now also repeated up to half a minute later.

## Mistakes in the checker

Each reported a violation that was none.

- A delete stores no id. One with an unknown outcome was matched to a change that an earlier unknown delete had made,
  which put the change after reads that had seen it. Such a change now counts as submitted with the earliest that fits.
- A failed write has no change, so an owner with only failed writes had no known bucket, and its writes were ordered against
  the wrong one. Treating its bucket as empty was wrong too: a batch's version condition depends on the real offset.
  A recording now starts with one write per owner.

## Can it fail?

`RecordingCheckerTest` breaks each rule in an otherwise correct recording. With the leadership confirmation of lookups
removed from the server, a run with three faults reported 5 stale lookups.

## The check after the changes to lookups, streams and recovery

Lookups now ask one follower, so the check got five replicas and a partition that leaves a leader one follower. It had also never
created a table during a fault.

**A refused creation took effect.** The first run with new tables found it. The client sent `createTable` to an isolated node, and repeated it on
another after a second. The controller refused that copy, because only four of five nodes were running, and the client reported
`FAILED_PRECONDITION`, which means no effect. After the heal the first copy arrived, and the table was created. A drop could have done the same.

| Option | Verdict |
|---|---|
| The controller logs refusals by request id | Exact, but a log entry for each refusal, and a new stored format. Not built. |
| Wait for every attempt | A mistyped command would take 30 s while one node is silent. |
| Wait one second, then report an unknown outcome with the refusal's text | Chosen. `RetryTest` fails without it. |

**MinIO lost acknowledged uploads.** In the first run on virtual machines, one cluster's tiering stopped on a missing metadata file, and the other's
scans failed on a missing data file. The collector was the first suspect, but the data file was missing 18 s after the controller's election, and a collection needs 25 s.
Without Lodestar, the last of three acknowledged uploads was gone after a power loss; with `MINIO_FS_OSYNC=on` all three stayed (one trial each). That run was abandoned
unverified, and its faults were repeated with the setting. Earlier runs with the default had passed, probably because no upload fell just before a power loss.
Lodestar has no repair for a lost object, even while the WAL still holds its changes.

**No fault test was weakened** by those changes, by a reading of every changed line of the tests and the simulator. Seeds that end in 87 to 99 may now lose a majority
in harder ways, and no regression seed is among them.

## The last repetitions

The check ran again on `7b0a071` and after each later fix, on `382f23d` and `a262fc1`. No completed run had a violation.

**One local run on `382f23d` did not complete.** It had five replicas, and shared ten cores with two other clusters. From the start of a partition, links between nodes that were not
cut off carried nothing for three minutes, and the run ended because the nodes were not ready. The likely cause is the test's proxies: during a partition each new connection scanned
`/proc` on its own, timed out, and was replaced by another. No thread dump was taken. The connections now share one scan. With that change the same seed passed on `a262fc1`, again beside other clusters.
Another seed passed without the change, so this does not prove the cause.

Every change to an existing test since `452e85a` was read for weakening.

| Change | Verdict |
|---|---|
| The simulator killed any node whose graceful stop took 40 s. | It would have hidden a stop that hangs. Now only on a disk with a capacity limit. |
| The checkout example was started with the launcher's JVM options, to keep a JVM warning out of its output. | That no longer showed that the client needs none of them. Now only the logging options. |
| `SharedWalTest` got two more segments of capacity, and expects one more file. Random damage spares the WAL's reserve. | The reserve takes that space, and holds no data. |
| The simulated disk's capacity rises to its used space after a power loss. | A real disk cannot hold more than its capacity either. |
| Seeds that end in 72 to 83 have new schedules. | No earlier regression seed is among them. |

[The soaks](soak.md) have their own entry.

## Varying more than the faults

Release 0.2.0 passed this check with wrong answers in it. The check had one table of `BIGINT` and `STRING`, one projection that kept
the whole key, no reused name, no cut longer than 8 s, and compared reads by time only with the timestamps that the cluster had chosen.

| Need | Chosen | Rejected |
|---|---|---|
| Any schema | The model keeps five columns, and the others are functions of them. Only projected rows are recorded in full. | A general row model repeats the model-based test, and makes a wide table's recording many times larger. |
| Projections without a key | Multisets at exact offsets. A current scan includes `owner`, so its offsets are searched per bucket. | A search over the product of six buckets' offsets |
| Late calls | A proxy withholds the request until later calls have ended. | Pauses alone would mostly hold the name's resolution, which comes first, and not the change. |
| The lag during a cut | The cut lasts until history has caught up: about 6 s, or five minutes and a violation. | Five minutes for each of 19 links; a lower limit, which would assert on speed |
| A wrong clock on one machine | An agent rewrites `Instant.now()` with the JDK's class-file API. | libfaketime is one more tool to install; an offset setting is test code in the product. The agent misses libraries, such as S3 signing, so real clocks are still needed. |

Each fix was then disabled alone, without a commit, for one run.

| Disabled | Faults | Violations |
|---|---|---|
| Key columns after an unprojected one | `pause`, 20 s | 2 `SCAN` |
| Fences before a name is free, and the confirmation of an open | `isolate_pair`, 5 nodes, 120 s | 5 `STALE_TABLE` |
| The UUID in administration calls | `pause`, 60 s | 19 `ADMIN_EFFECT` |
| Cluster time, unreliable times and monotonic age | `shift_clocks`, `shift_all_clocks` | 24 `TRUE_TIME`, 47 `EARLY_EXPIRY` |
| Keys across an epoch | `lose_node` | 20 `UNEXPLAINED_CHANGE`, 18 `RETRY_RESULT` |
| Tiering through followers | `cut_blob_links` | 55 `HISTORY_LAG`, 3 `UNEXPECTED_FAILURE` |

**The first version missed the missing fences** in 14 partitions. It wrote one row per request to three buckets, gave up on an open after the 1 s for which
a cut-off node waits for the controller, and healed within 8 s. It now writes 12 rows to six buckets, waits 2 s, and partitions for up to 15 s.

**Keys that all become unknown pass.** With the surviving results discarded but unknown keys still refused, there was no violation, because an explicit unknown outcome is allowed.

**A wrong guess: a loss that costs no write fails no reader.** The first run with `lose_node` reported a follower that failed at offset 1,419, in an epoch valid from
1,406, although those changes had survived. A position is verified against the end of published history, not of the surviving log. That is an explicit error and
no wrong answer, so it is accepted after a declared loss, and only then. It does mean that live readers should expect to fail after `--lost`; after `confirm-disk` none did.

### What the runs found

No run showed a wrong answer, a lost write or a second application.

| Finding | Cause | Outcome |
|---|---|---|
| Seeds 27 and 28 on `80e5968`: a drop of the client's own table was refused, because the table "may have been created after this call began". | The call waited while the controller restarted, and a replay makes every table look new. | A table that the client had open before the call is accepted. `LateCallScenarioTest` fails without that, and both seeds pass. A client without a handle, such as the command line, is still refused and must repeat the call. |
| Seed 22 ended early: `node confirm-disk` was refused for a node whose only recovering replicas had started empty. | Probably a table that was created at the moment of the reboot. The node had nothing unproven left. | The check was wrong to stop. It accepts that one refusal, and still requires its table to serve and tier. Such new replicas wait for the node that is down. |
| Tiering stood still for up to about 40 s after a silent cut between a node and the blob store. | The S3 requests time out, whereas a cut directory fails at once. | Within the promise: it resumed during each 60 s cut. |

## Repeated after the last fixes

`local --rate 1000`, with all faults. Two runs on five nodes were ended from outside before they reported, and their recordings were not kept.

| Commit | Seed, nodes, replicas | Load | Result |
|---|---|---|---|
| `25e1b70` | 40, 3, 3; 43, 5, 5 | 300 s | No violation |
| `25e1b70` | 41, 3, 3 | 300 s | One unexpected error, [fixed](projection.md#a-node-that-missed-the-column) |
| `25e1b70` | 42, 5, 3 | 300 s | Unfinished after 560 s on 8 cores; no violation on 32 |
| `ab234a5` | 41, 3, 3; 43, 5, 5 | 300 s | No violation |
| `2a81079` | 45, 3, 3 | 170 s | No violation |
| `2a81079` | 46, 5, 3 | 170 s | Unfinished after 320 s on 8 cores; no violation on 32 |

## TLS on machines without spare CPU time

The first run with TLS on separate machines had 40 `HISTORY_LAG` violations, and no wrong answer. After a power loss, links between nodes stayed down for
30 to 60 s and the controller was nearly leaderless for five minutes, while two plaintext clusters on the same machines recovered in 10 to 15 s.

A caller closes a connection after a second without an answer, and did so during the handshake too. The node's one acceptor thread then worked through handshakes that nobody
waited for. A direct comparison confirmed it: with and without the fix on the same five machines, 110 s after a restart, the accept queues held 0 to 2 and 281 to 1,120 connections.
Without the fix no node reached the controller from the first power loss of all nodes until the load had ended, five minutes later; with it, the first did after 65 s.

| Change | Result |
|---|---|
| A new connection continues the pending handshake of a closed one. | Chosen: the figures above. |
| Also, a link that is already down starts its second when the handshake ends. | Kept, but its gain is not established. Side by side on 2 cores, the highest lag was 387 s with it and 396 s without, and nodes were ready no sooner. In two runs on 4 cores they were ready after 40 to 62 s with it and 46 to 75 s without, but plaintext nodes differed as much. |

Each run had three clusters of five nodes with four shards on the same five machines, and 340 to 400 s of load. One machine lost power, and then all did three times; in the fourth run, all did twice.

| Cores per machine | Clusters | `HISTORY_LAG` violations | Highest lag, s |
|---|---|---|---|
| 2 | TLS with the transfer; TLS without; plaintext | 100; 78; 1 | 337; 362; 360 |
| 2 | TLS with the transfer; two plaintext | 3; 6 and 0 | 302; 314 and 298 |
| 2 | TLS with both changes; two plaintext | 87; 1 and 194 | 351; 315 and 348 |
| 2 | TLS with both changes; with the transfer; plaintext | 7; 20; 0 | 387; 396; 272 |
| 4 | TLS with both changes; two plaintext | None | 122; 98 and 101 |
| 4 | TLS with the transfer; two plaintext | None | 135; 83 and 103 |

**Two cores for three nodes remain too few, with or without TLS.** The load average was above 30, a thread got about a fifteenth of a core, and a restart took up to 90 s. Links
miss their 1 s timeout, the controller's leader changes about every 10 s, and each new one must read a table's history before it accepts files. TLS nodes took 134 to 218 s to be ready, and plaintext ones 34 to 135 s.
In the first two runs, the plaintext lags of 360 and 314 s are the false offset of 0 described below. Part of each other lag is time without a controller majority, which the promise excludes and the rule does not. No run lost a write or gave a wrong answer. An election timeout that adapts to the machine was not tried.

The first run also had 17 unexpected failures. The ten that were printed came from a certificate without `127.0.0.1`, which the proxy for late calls needs.

The first test of the transfer slept in the acceptor, so its result depended on the machine's speed. It now holds the handshake in a proxy.

**`table buckets` printed a tiered offset of 0 between two of 14,001,** which the check reported as a lag of six minutes. A restarted leader knows only the start of its hot log until it
has polled history. The command now takes such an offset from history, or prints null. A flag in the leader's answer would be exact, but changes the protocol for one column.

**The final scan by time failed for five minutes in two runs, which was the checker's mistake.** Each of about 570 attempts asked for the recorder's current time, and was refused as in the future, as documented; the machines' clocks
differed by tens of milliseconds. It now takes the time, waits the second within which reads by time are promised to be right, and scans. The reference and the timeout are unchanged.
Those runs, of `997ad91` with partitions and power losses, had no other violation. Repeated with the same seeds and faults, they had none.

## The upgrade from 0.2.0

Three nodes of `ee12a0a` took about 5,000 upserts, increments and deletes per second, writes with idempotency keys over HTTP, and a named reader. A column was added and a table dropped. A fourth node joined, in some runs
the first was drained, and all were killed with 230,000 to 300,000 acknowledged writes, some untiered. `557c213` with the handshake transfer then started on that data, took more writes, and was killed and started again.

After each start, every acknowledged write was at its offset, no write was there twice, lookups and a scan equaled the replay, every key returned its original result, the reader skipped nothing, and `audit` passed.
That held in all seven runs, and in two more on `19a832c`. Seven were killed during moves, which then completed; with default WAL sizes, the moves had ended before the kill.

- A rebuild that resumes before the blob store has the cluster's identity warns that it "is not the blob store of this cluster", and succeeds on a retry.
- `cluster start` keeps its settings, so it refuses a directory that has a removed one, and names it.
- Of 0.2.0's examples, the checkout, the Spark query and the PyIceberg scan of a changelog ran unchanged. The Python stream reader and a scan of `NAME_snapshot` fail, as the changelog says.

## A run without an acknowledged creation

On an overloaded machine, `PromiseCheckIT` once failed with no violation: all twelve creations of the reused name had timed out after 2 s or were refused during the faults, and the test requires one that applied.
The recorder now makes such a creation under load before the first fault, where it could always fall, and its failure is a violation. The faults, timeouts and assertions are unchanged.
A first version made it after the faults. A reviewer (a model) found that weaker, since no load or fault then reached the table.

## Details in release 0.4.0

### Load

The table has 6 buckets and 4,000 keys. Half of the requests go to 32 of them. Columns are added during the run. `--replicas` defaults to 3.

`--seed` draws the schema: the types, the column order, and 2 to 4 key columns, of which 1 or 2 are the bucket key. A multiple of 4 gives more than 64
columns. The model has five columns; the others are functions of those, and are checked in every row. Projections and filters use any columns, the added ones too.

| Interface | Requests |
|---|---|
| Java, HTTP, command line | Upserts, partial updates, increments, deletes, each kind of condition, batches, lookups; streams from offsets and times, with projections and stalls; scans now, as of offsets and as of times, with projections and filters |
| Java, HTTP, command line | Writes with an idempotency key, repeated concurrently and up to two minutes later |
| Java, HTTP, command line | Transactions of up to 100 operations on the 100 rows of two further tables, some repeated with a key. Plain writes, lookups and cuts run beside them. |
| Java, HTTP | A follower that resumes at its own offsets |
| Java | A client with a 700 ms timeout, for unknown outcomes; scans by bucket key; lookups of changes that were just delivered; commits of a named reader |
| Java, HTTP | A new table every few seconds: it is written, read through each node, and dropped |
| Java, HTTP | One name that is created, altered, dropped and restored through random nodes. One call in four is withheld until later calls have ended. Each node's clients write to the name, keep old handles, and present old positions. |
| Java | Writes to a table with a retention of 30 s, and its earliest offset |
| Java | Writes and lookups of a table with a TTL of 5 s |
| Java | Transactions, lookups and scans of a table with a nested column, while another column is added, renamed, widened and dropped. `local` gives it the shortest erasure time, which makes the nodes rewrite the WALs of all tables. A wrong row counts as `UNEXPECTED_FAILURE`. |
| Command line | A named reader that is killed and resumes; `--from snapshot`; `table buckets`; a final `audit` |
| Kafka's Java consumer | A follower, and replays from offsets. `local` starts two gateways, and kills or pauses one every 16 s; `record` takes `--kafka`. |
| SQL | `NAME`, `NAME_as_of` and `NAME_changelog_since` |

### Rules

The reference is the changelog, read from its start after all other requests have ended.

| Rule | Promise | Holds if |
|---|---|---|
| `LOST_WRITE` | P1 | Each acknowledged write is at its offset. |
| `UNEXPLAINED_CHANGE` | P5 | Each change belongs to exactly one write, which was acknowledged or has an unknown outcome. |
| `RETRY_RESULT` | P5 | All results for one idempotency key are equal. |
| `WRITE_EFFECT` | Batches, updates | A write's changes are complete, adjacent, and what its operations make of the prior rows. |
| `CONDITION` | No oversell | The conditions of an applied write held. |
| `WRITE_ORDER` | Client order | A client's writes to a bucket apply in the order submitted. |
| `LINEARIZABILITY` | P2, P6 | Writes, failed writes, lookups, scans by bucket key and deliveries have one order that agrees with real time. It is checked per bucket, which implies per key. |
| `STREAM_ORDER`, `STREAM_CONTENT` | P3 | Each stream delivers the reference, with no gap or duplicate. |
| `STREAM_START`, `STREAM_END` | [Streams](../docs/guides/streams.md) | A stream starts where it was asked to, and ends after every write acknowledged before it opened. A named reader skips nothing that it has not printed. |
| `BEFORE_IMAGE`, `TIMESTAMP_ORDER` | P3 | Images chain per key, and timestamps never decrease in a bucket. |
| `SCAN` | P4 | A scan equals the replay: to its offsets, to its time, or to an offset that covers every earlier acknowledgment. |
| `NAMED_READER` | [Named readers](../docs/guides/streams.md#named-readers) | Offsets read back are those of the last acknowledged commit, or of one that failed. |
| `HISTORY_LAG` | P4 | No acknowledged write stays untiered for five minutes. |
| `TRUE_TIME` | [Clocks](../docs/operations/clocks.md) | A read by time that is answered is right within 1 s of the recorder's clock, until a majority of clocks is wrong. |
| `EARLY_EXPIRY` | [Clocks](../docs/operations/clocks.md#expiry) | No change expires before its retention has passed, whatever the clocks say. |
| `ROW_EXPIRY` | [Row expiry](../docs/guides/row-expiry.md) | No row is absent before its TTL has passed. In the end each has left by a delete with `expired` and its before-image. |
| `STALE_TABLE` | [Reused names](../docs/operations/restore.md#reused-names) | No open or write reaches a table that was dropped before it began. |
| `ADMIN_EFFECT` | The same | A refused call has no effect, an acknowledged one lasts, and a late one acts on no later table. |
| `TABLE_CONTENT` | P1, [restore](../docs/operations/restore.md#restore-a-table) | A table has every write acknowledged since its creation, those of the table that it was restored from, and none of another. |
| `STALE_POSITION` | [Positions](../docs/guides/streams.md#positions) | A position of a dropped table is refused, and so are bare offsets on its successor. |
| `TRANSACTION` | P7, P8 | A transaction has all of its changes or none, once, at the acknowledged offsets, and each condition holds at its own change. A failed condition, an overflow and a lookup agree with a version during their call. A cut splits no transaction, and lacks no earlier one. None is in doubt without a declared loss. |
| `UNEXPECTED_FAILURE` | [Fault model](../docs/concepts/fault-model.md) | Requests fail only as unavailable or unknown, at a time that cannot be resolved, with an idempotency key that seems ahead while the clocks of a majority are behind (until 30 s after their correction, which only `local` records), or after a declared loss at an epoch that starts between the tiered offset and the reader's position. No node exits. No node denies a new table, and none exists after a drop or a refused creation. After the faults, each interface answers, followers and history catch up, and `audit` passes, each within five minutes. |

### Faults

`--faults` selects from these. `local` shrinks the WAL, the index memory and the intervals of history maintenance, so that
reads cross the hot/cold boundary and files are replaced under them. Its small WAL segments are compressed, as those of the default size are. `--set KEY=VALUE` overrides a setting.

| Fault | Meaning |
|---|---|
| `kill`, `stop`, `pause`, `kill_majority`, `kill_all` | SIGKILL, SIGTERM or SIGSTOP |
| `isolate`, `isolate_pair`, `block_one_way`, `pause_and_isolate` | Partitions of one or two nodes, which clients can cross; one direction of one link |
| `reboot`, `reboot_all` | A kill that also deletes the witnesses; for all nodes, again during recovery |
| `wipe_disk`, `restore_disk`, `damage_file` | An empty disk; an old copy; a flipped bit in, or the truncation of, a WAL or index file |
| `restore_beside_stale_node` | A restored node and one that missed the same writes run without the third. |
| `drain` | With more than three nodes: replicas move off one and back, while another is killed. |
| `stop_blob_store` | The blob directory is unreachable. |
| `cut_node_links`, `cut_controller_links`, `cut_blob_links` | Each link in turn: between two nodes, to the controller's leader, to the blob directory. A cut lasts until all changes of its first 3 s are tiered, or the lag exceeds its limit. |
| `shift_clocks`, `shift_all_clocks` | A minority of wall clocks, or all as the last fault, are 14 to 59 days ahead or behind, sometimes across a restart. A Java agent shifts `Instant.now()` in Lodestar's classes. |
| `confirm_disk` | One node is down, and the others reboot. After `node confirm-disk`, they must serve and tier without it. |
| `lose_node` | The same, but the node is declared lost and replaced, once per run. That starts epochs and must lose no write. |

A run injects each selected fault at least once, even if that takes longer than `--seconds`.
One machine cannot drop unsynced writes or packets. Use `record` on separate machines for those, with a
[blob store that survives a power loss](../docs/operations/history.md#the-blob-store).

### Results

No run in the following two tables had a violation; one setup exceeds the lag. The `local` runs are of commit `55e3ce0`, with all faults and `--seconds 400 --rate 1000`, each on a virtual machine with 8 cores.
The `record` runs are of `dfb9350`, with `--rate 800`, `tiering.interval=2s`, and a virtual machine with 4 cores for each pair of nodes from two clusters.

| Run | Columns | Write attempts | Lookups | Changes read | Scans | Late calls | Highest lag |
|---|---|---|---|---|---|---|---|
| `local --seed 25` | 8 | 539,000 | 510,000 | 2,109,000 | 473 | 53 | 17 s |
| `local --seed 28` | 69 | 520,000 | 496,000 | 1,975,000 | 437 | 50 | 12 s |
| `local --seed 22 --nodes 5` | 9 | 537,000 | 545,000 | 2,266,000 | 480 | 70 | 20 s |
| `local --seed 27 --nodes 5 --replicas 5` | 10 | 558,000 | 532,000 | 2,375,000 | 647 | 78 | 11 s |
| `record`, links, 3 nodes | 11 | 580,000 | 591,000 | 2,321,000 | 427 | 91 | 32 s |
| `record`, links, 5 nodes, 5 replicas | 85 | 568,000 | 582,000 | 2,339,000 | 398 | 99 | 39 s |
| `record`, power, 3 nodes | 73 | 324,000 | 310,000 | 1,153,000 | 67 | 37 | 112 s |
| `record`, power, 5 nodes | 9 | 368,000 | 338,000 | 1,417,000 | 209 | 35 | 144 s |

- **Links, 530 s:** six links dropped all packets for 60 s each: those among the controller's three nodes, and theirs to the blob store. Then each of those
  nodes' clocks in turn was 21 to 45 days wrong, one across a power loss.
- **Power, 410 s:** one node lost power, and then all did four times: with the blob store, during that recovery, before `node confirm-disk`, and before
  `node remove --lost`. All clocks, the blob store's too, were 30 days ahead and then behind. The lag includes the outages.

The blob store was one MinIO server with `MINIO_FS_OSYNC=on`, without which it loses acknowledged uploads.

#### Shards, TLS and repeated power losses

These `record` runs are of `997ad91`. Five virtual machines with 4 cores each ran one node of three clusters, with `tiering.interval=2s`, the same blob store, and `--rate 800`, or 1,500 in the first row.

| Run | Columns | Write attempts | Lookups | Changes read | Scans | Late calls | Highest lag |
|---|---|---|---|---|---|---|---|
| Mixed, 5 nodes, 5 replicas, 4 shards | 10 | 734,000 | 706,000 | 2,746,000 | 271 | 55 | 103 s |
| Mixed, 5 nodes, 3 shards | 72 | 429,000 | 422,000 | 1,729,000 | 173 | 53 | 94 s |
| Mixed, 3 nodes, 2 shards, 2 MiB of retained WAL | 11 | 392,000 | 363,000 | 1,455,000 | 257 | 42 | 144 s |
| Power, 5 nodes, 5 replicas, 4 shards, TLS | 11 | 252,000 | 215,000 | 880,000 | 88 | 0 | 122 s |
| The same without TLS | 11 | 282,000 | 266,000 | 1,143,000 | 134 | 23 | 101 s |

- **Mixed, 520 s:** five partitions, one of them one-way and one without a majority; a pause, a slow disk and 10% packet loss. Two single nodes lost power, and all did four times: during a partition,
  with the blob store, and twice during that recovery. Some restarts had no witnesses.
- **Power, 340 s:** one node lost power, and then all did three times, the last during recovery. After a restart, nodes were ready in 40 to 62 s with TLS, and in 14 to 37 s without.

#### Too little CPU time

With 2 cores for those three nodes, the power runs violate `HISTORY_LAG`, with or without TLS: the lag reaches 387 s, outages included. Links miss their timeout of 1 s, so the controller's leader changes
every few seconds until the load ends. No other promise was violated. These runs precede the [growing timeout](bugs/controller-elections-stall-history.md). [The journal](#tls-on-machines-without-spare-cpu-time) has the runs.

### Soak

Commit `e167cce` passed 30 minutes at 100,000 writes/s, 20,000 lookups/s and 40 readers: no violation, no failed request and no exit. After a restart, `audit` found no difference.

```sh
bin/lodestar bench workloads/soak-local.yaml --dir /tmp/soak --keep --report soak.json   # Needs 45 GB of disk.
```

Three nodes with 6 GiB of heap and the generator shared one 32-core machine with much other work. Eleven faults killed, stopped, paused, wiped or restored a node, or stopped the blob store, for 10 to 30 s.

| Highest value | Minutes 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| Resident memory of a server, GiB | 6.5 | 6.6 | 6.6 |
| Its threads | 153 | 146 | 91 |
| Its descriptors | 580 | 594 | 605 |
| Growth of the shared disk, GiB | 28 | 42 | 42 |
| History lag, s | 77 | 88 | 68 |

One node ran throughout. The disk's step in the second period includes the 7 GiB that `restore_disk` copies. Each data directory ended at about 5 GiB.

Latency is no criterion of the soak. The machine's load average was about 90, the write p99 5.2 s, and the longest stall 17 s.
For separate machines, run `workloads/soak.yaml` with `--server`, and inject the faults yourself; [the journal](soak.md) has such runs and their settings.

### Not covered

- TLS with partitions or late calls, tokens, Flink, the Iceberg catalog, `import`, `pollBatches`, and the failover times
- Keys of one column, and extreme values such as NaN
- A loss of a majority; positions of a lost epoch, and saved positions on the command line
- Whether a repeated idempotency key could have had a result instead of an unknown outcome
- A restore of a live table or as of a time; a late `table set` or drain
- Full disks, and a blob store that loses objects or has several endpoints
- Steps and bursts of load, and rates above 2,000 writes/s
