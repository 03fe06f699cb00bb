# An independent check of release 0.4.0

A tester (a model) that wrote none of the code listed the promises, recorded clients while nodes failed, and checked each record. All runs shared eight cores of an overloaded machine,
so they show correctness at a few thousand requests a second, and no timing. Its own programs are not in the repository; each bug that it fixed has a test here.

## Methods

| Name | What is recorded | Faults |
|---|---|---|
| Mixed load | Every write, lookup, page, stream, scan, commit, drop and restore of seven clients, with timeouts from 30 ms to 30 s, low priority and racks. It is compared with the final changelog, per bucket in real-time order. | Overlapping kills, stops, pauses, repeated short pauses, one-way and full partitions, power losses that drop unsynced writes, frozen, wiped and older disks, drains, declared losses, and outages of MinIO |
| Kafka load | Beside it: a follower, a consumer that seeks to offsets and times, and a group of three whose members restart | Also two gateways that are killed, paused, and cut off from each other or from nodes |
| Transfers | Transactions between 2,000 accounts with a ledger row, repeated keys, plain guarded writes, and cuts | Those of the mixed load |
| Probes | One scripted case each, on real processes | As stated |

## Promises and results

| Promise | Check | Result |
|---|---|---|
| P1, P2, P3, P5, P6; the order of a client's writes | Mixed load, and `bin/check-promises local` | Held |
| P4: history equals the replay, and catches up | The same, with `audit` at the end | Held |
| `UNAVAILABLE` means that a write has no effect | Over 500,000 such results in the mixed load | Held |
| A lookup sees no part of a batch | Two threads on the row cache | [Broken, fixed](bugs/lookup-sees-intermediate-row-of-batch.md) |
| Rack-local streams have the same changes and positions | Mixed load | Held |
| A position resumes exactly or fails; commits are fenced | Mixed load, also with a lost majority that took 2,858 acknowledged writes with it | Held |
| A key applies once, also after its expiry | Mixed load with `session.timeout=30s` and repetitions up to 80 s later | Held |
| Keys on disk, and a rebuilt replica with only 32 MiB of them | 1.8 million keys in one bucket, repeated after kills, a reboot and the wipe of each replica in turn | Held; the oldest 21% became unknown |
| Data of 0.3.0 opens whole | A loaded 0.3.0 cluster was killed and opened, also as after a reboot: rows, a position, a named reader, a dropped table, `audit` | Held |
| A key that 0.3.0 stored gets its result | The same, with keys of five forms | [Broken, fixed](bugs/upgraded-key-with-later-time-applies-twice.md) |
| `cluster init` and `cluster start` create one cluster, whenever they are interrupted | Eight rounds with two concurrent commands and killed or wiped seeds; three interrupted starts | Held. In two rounds both commands succeeded, with the same id. |
| Kafka: no gap, duplicate, wrong record, wrong offset for a time, or rewind below a commit | Kafka load | Held |
| Kafka: only a loss or a re-created table stops a consumer | Kafka load, and the promise check | [Broken, fixed](bugs/kafka-group-stops-after-generation-race.md). A declared loss also stopped one that had lost nothing, which is [fixed](kafka-gateway.md#a-declared-loss-that-lost-nothing). |
| Kafka: a group never restarts silently on a re-created table | kcat and the Java consumer, with and without a restart of the gateway | Held |
| Kafka: bad requests close only their connection | 48,000 requests with boundary values or damage, beside a consumer, with 256 MiB of heap | Held |
| Permissions of the gateway, transactions and cuts | A probe with TLS | Held |
| After a renaming, only grants for the new name apply | The same | Broken for running streams, fixed |
| Flink refuses plans whose retractions could miss their rows | 37 queries | [Broken, fixed](bugs/flink-admission-misses-volatile-values.md) |
| Flink refuses a savepoint of another statement | Ten edits | Held |
| No schema change alters a value at an existing offset, or fails a write | Mixed load and transfers, with dropped, renamed and widened columns, renamed tables and 3 to 5 replicas | Held |
| P7, P8: transactions are atomic and apply once; a cut has each whole, and every earlier acknowledgment | Transfers | Held |
| A declared loss without a plan loses nothing | Transfers | It left transactions in doubt. [Three causes](bugs/election-discards-proof-of-epoch.md) are fixed. |

| Runs | Result |
|---|---|
| Eight of the mixed load, with 9,000 to 290,000 changes each. The last two had compressed WAL entries. | No violation but the stopped Kafka consumer |
| Six of transfers | Three had no violation. In two, transactions in doubt blocked the final check. In one the harness gave up a declared loss, whose plan kept changing under the faults. |
| `bin/check-promises local`, seed 101 on `14f452bc`, and seed 102 on `8983adcf` and just after `4f549162` | None for seed 101. Seed 102 had one in both runs: a declared loss stopped the Kafka follower. |
| 3,000 simulator seeds from 41,000,000 on `9b801fff` | All pass |
| 2,000 from 31,000,000, and at least 2,000 of transactions from 42,000,000, on `14f452bc` | Seven did not release their credit. A leak on the network thread was fixed afterwards. |
| 2,000 of transactions on `2af41b1b`, and 1,500 from 50,000,000 just before `adb92395` | All pass. Until that commit, the transaction runs had taken the seeds that pause single loops. |

The last batch of seeds was stopped before it reported, so none covers the compressed WAL.

Not checked: `demo`, a reset of the key horizon, the send window on a limited link, how soon a slow node is detected, bulk loads, the type `JSON`, `returning`, Spark's jar, and Kafka with tokens.

## A second check, of the later changes

Another tester (a model) that wrote none of the code used the same harness on six overloaded cores, with three to five nodes. Each run had one to two minutes of overlapping faults, and ended with `audit`.
Only the mixed load's checker has been shown to fail on falsified records. The other loads are new, and that of the restores found a bug.

| Promise | Load and particular faults | Commits | Result |
|---|---|---|---|
| P1 to P6 with the compressed WAL | Mixed load. Flipped bits in symbols, entries and last records, zeroed sectors and truncations, 11 in all. | `0a7b1f0c`, `ead33aca` | Held |
| Clients that stop reading or disconnect harm no other | Mixed load beside ten processes that were paused and killed, each with up to 18,000 lookups of rows up to 900 kB. Nodes had 512 MiB of heap. | `0a7b1f0c` | Held; no node exited, and the lookups' credit returned to zero |
| `import --bulk`: the later row wins, and the counts of a failure are right | Five files of 250,000 rows with duplicate keys, an index of 8 MiB, damaged and deleted index files, and full disks | `0a7b1f0c` | Held. The checker misread one message and reported 11,548 changes too many, exactly those that it named as unknown. |
| Data of 0.3.0 opens whole | The same, from a killed cluster of 0.3.0, with kills from 3 s after the upgrade | `49c24e72` | Held |
| Resident buckets keep their rows while old runs are deleted | Mixed load with an index of 12 MiB, and 14 kills and power losses | `10fdca48` | Held |
| The new encoders of streams and Parquet | Mixed load, with a string column whose number of values keeps changing, and compactions every 5 s | `49c24e72` and later | Held. No other Parquet library read the files. |
| P7 and P8, with schema changes | Transfers, in three runs, one with a declared loss | `0a7b1f0c`, `ea88e89f`, `b6194096` | Held |
| No request for an old name reaches a renamed table | Six kinds of HTTP request to every node, during 171 renamings and one-way cuts | `fca05749` | Held |
| Only Kafka consumers that have read lost changes are stopped | Kafka load, with a lost majority, twice | `fca05749` | Held. In the first run a group restarted two partitions at 0. The second, with the same seed, showed that its first commits are made on the nodes that are lost. |
| Tables that are restored together have whole transactions | Transactions on tables that are created and dropped; live, tiered and past restores | `aee92bea` | **[Broken twice](published-cuts.md), and fixed.** 49 restores on `ead33aca` and `b6194096` then held. |
| A row never expires early, always expires, and the views agree | 73,711 expiries beside transactions, while the TTL changed between 3 and 9 s | `10fdca48` | Held. Ages were 3.06 to 17 s. Wall clocks were right. |
| A rolling upgrade, a rollback and a finalization lose nothing | Mixed load; each restart chose one of two builds at random | `e90f3c47` | Held. No old build started after the finalization, so its refusal is unchecked. |
| A quota holds, and changing it loses nothing | With TLS, a quota of 500/s against 79 short-lived clients; mixed load during six changes | `ead33aca` | Held; at most 4,463 requests of a kind in 10 s |
| No refused transaction applies, and none applies twice, on starved nodes | Transfers against three nodes on one core, with kills and pauses, twice: 198,991 unknown outcomes and 256,024 refusals | `b6194096`, `76778a6b` | Held, so [the benchmark's report](bugs/bench-reports-unexplained-transaction-changes.md) was not reproduced. One killed process took over 45 s to exit. |
| A node that keeps pausing costs no answer | Mixed load on five nodes, of which the controller's leader paused 380 times | `b6194096` | Held. Where its leaders went was not checked. |
| P4's five minutes, on starved nodes | An existing simulator test with other seeds | `e90f3c47`, `ead33aca` | **[Broken, since fixed](bugs/stalling-controller-exceeds-history-lag.md)** |

| Run | Commit | Result |
|---|---|---|
| Promise check, seed 201, 3 nodes, compressed WAL | `0a7b1f0c` | No violation |
| Promise check, seed 204, 5 nodes | `e90f3c47` | **Ended without a result,** at a load average of 150: the nodes were not all ready at once within 180 s. In the next run, the load's new tables kept making single nodes unready, so [the wait was changed](eased-tests.md). |
| The same seed, still with the old wait | `ead33aca` | No violation; the highest lag was 37 s |
| 3,800 simulator seeds before the shard cycle: 600 general, 2,800 of transactions and 400 of upgrades | Five commits | All pass |
| 3,000 general seeds from 62,000,000, with the shard cycle and compressed replication | `ead33aca` | All pass |
| 4,000 seeds of transactions from 48,000,000 | `b6194096` | **Seed 48,001,361 fails** before its checker runs. Two drains took effect after their cancellations, which the schedule does not order, so its last restore was rightly refused. |
| 2,000 seeds from 37,000,000, which pause single loops | `b6194096` | **Seed 37,000,362 fails.** Two of three clocks had jumped, the cluster time was an hour behind, and a key was refused as ahead. That is documented, but the run excused it only in its own phase of wrong clocks. |
| 1,000 seeds of upgrades from 71,000,000 | `b6194096` | All pass |
| Promise check, seed 9107, 3 nodes, all faults, with transactions, row expiry and Kafka | `fcf96e22` | No violation; the highest lag was 35 s |

Both failures were errors of the tests, which [have been corrected](eased-tests.md). Two further observations: a graceful stop on a full disk waits until its timeout, and then leaves the recovery to the WAL. And `/ready` fails for a moment whenever a table is created.
The 90 reproductions were not repeated.

## A third check, before the release

A third tester (a model) that wrote none of the product used the same harness, with new loads for cuts, declared losses and erasure. It had six cores of an overloaded machine, so the loads are small.

### What covers each promise

The promises are those of the [guarantees](../docs/concepts/guarantees.md). The promise check only added columns, so it [gained a table](promise-check.md) with every other schema change, a nested column and erasure.

| Promise | In the promise check | Checked elsewhere |
|---|---|---|
| P1 to P6, a client's order, unknown outcomes, idempotency keys | Yes | The mixed load adds power losses. |
| P7, and P8 for requested cuts | Yes | |
| Whole transactions in Spark, Python and restores | No | The cut load below; the second check |
| Positions, reads by time, drops, late calls, row expiry, wrong clocks | Yes, but no position of a lost epoch | The mixed load with a lost majority |
| Schema changes and nested values | Yes, now | |
| Kafka: order, no gap and no duplicate | Yes, without groups | The Kafka load has a group. |
| Erasure loses nothing | Yes, now | |
| Erased values leave all files | No | The erasure load below |
| Flink, permissions, and the catalog's refusal of a lag | No | The first check, and the tests. This tester did not repeat them. |

### Results

| Promise | Load and particular faults | Commits | Result |
|---|---|---|---|
| Spark and Python see whole transactions | Transfers between three tables whose sum is zero, with new tables that get their first transactions; kills, pauses, partitions, power losses and blob outages | `8f9b22f2f`, `6e88cf70c`, `c3334a6b9` | 120 reads of Python and 23 queries of Spark in eight shapes held. **Broken by `cache()`, and fixed:** a later query combined the cached table with a newer cut of the others. It is now refused. |
| The plan of a declared loss lists every remaining part of a split transaction | Five nodes; a replica lags while the two others are lost | `fe057ae7f` | Held, for 320 acknowledged transactions that were split. In three runs on two cores, the ranges started at offset 0, which is safe but lists everything. That was not traced; a timeout of the cut's read would explain it. |
| An old build is refused after a finalization | Its own disk, an older copy, an empty disk, a new node, and all nodes at once | `8f9b22f2f` | Held. Each exited with 2, and the new build then had every row. |
| A slow node's leaders are spread evenly | One of five idle nodes paused for 0.4 s in every 1.5 s | `fe057ae7f` | Held. After 13 s the others led 14 to 16 of 60 buckets each. It stayed at 0 while another node was killed, and had its 12 again 23 s after the pauses. |
| Erasure loses no row, leaves no value, and `erased_before` is true | Random keys and values, also nested, in transactions and in a dropped column. An independent search of all files had to find every live value. Kills, power losses, wiped and older disks, drains and blob outages. | `5fd7ce097`, `4ea6637f5`, `c3334a6b9` | Held in three runs; a fourth could not decode MinIO's files. With a deadline of 34 s and starved nodes, one run still had values after 39 s, and none after 48 s. |
| Three-hop lookups are linearizable; tiering catches up | Mixed load with 537,000 lookups, beside an erased table; partitions, pauses, power losses, blob outages and wiped indexes. One run had the Kafka load. | `4ea6637f5`, `fe057ae7f` | Held |
| Nested values are equal in every interface | Extreme values and names through lookups, changes, history, SQL, Python, and imports of CSV, JSON and Parquet | `6e88cf70c` | Held |
| A nested value within the limits harms no node | 24 concurrent HTTP lookups of a cell of 130 kB, whose JSON had 32 MB | `5fd7ce097` | **Broken, fixed.** The node ran out of heap. With the new limits, 60 such lookups passed. |

| Run | Commit | Result |
|---|---|---|
| Promise check, seed 7001, 4 nodes, all faults, 332,000 write attempts | `882fb0ced` | **One violation: the Kafka follower was stopped after a declared loss that lost nothing.** A gateway was killed within 0.4 s of the loss's start, and the other proved every term that it knew. That fits the [known gap](kafka-gateway.md#a-declared-loss-that-lost-nothing), but is not proven. No write was lost, no answer was wrong, and the highest lag was 29 s. |
| 1,200 seeds of transactions from 43,000,000, and 300 from 37,000,300 | `a22a08865` | All pass |
| 500 seeds of erasure from 80,700,000, and 500 of three-hop lookups from 53,000,000 | `fe057ae7f` | All pass |
| 1,500 seeds of transactions from 44,000,000 | `fe057ae7f` | **Seed 44,001,427 fails, also on `882fb0ced`.** Two of three clocks were an hour behind, and a later restore as of a time was refused, because its cut "has changes after the requested time". The cut probably got its time from those clocks. The test is unchanged. |

The [reproductions](bug-outcomes.md#the-90-reproductions), the [soaks](soak.md#a-run-of-5fd7ce097-which-did-not-pass) and the [weaker tests](eased-tests.md#the-tests-that-were-still-weaker) have their own records.

## The 90 reproductions of earlier bugs

They ran on `9b801fff`. All harnesses first got the documented step `cluster init`, and four clients got timed keys. Then 79 passed, and no other showed a regression:

| Reproduction | Why it did not pass | With the documented step |
|---|---|---|
| `idempotency-key-field-order` | A key must state its time | Passes |
| `reader-snapshot-skips-new-buckets` | `changes --reader` needs `--commit` | Passes |
| `upgrade-changes-write-fingerprint` | Keys from before 0.3.0 are refused | Passes from 0.3.0 |
| `lookup-keeps-deleted-match` | An inner lookup join of updates is refused | Passes as a regular join |
| `update-shows-as-delete` | The plan needs checkpoints | Passes |
| `old-savepoint-with-key-filter` | Savepoints from before 0.3.0 are refused | There is none; Flink cannot map the state |
| `sole-seed-creates-second-cluster` | The adapted harness ran `cluster init` twice | Passes with `cluster.id`: the node waits |
| `purge-during-backup` | It waits for a deletion, which the fix delays | Passes without that wait |
| `foreign-restore-loses-history` | It waits for a deletion, which the fix prevents | Passes without that wait |
| `lease-with-stopped-clock` | The setting `lease` was removed | There is none |
| `failed-condition-applies-after-loss` | It [still happens](../docs/concepts/fault-model.md#declaring-a-node-lost) | The plan of a declared loss now lists the change |

## Replaced tests

The tester read the tests that others replaced. Most are as strict or stricter. These are not, because an expected failure became a documented limit while the behavior stayed:

- Backups of a majority on rebooted machines, and `confirm-disk` on a backup, lose untiered writes without an error.
- A declared loss drops writes, can apply a refused one, and can change a repetition's result.
- History lags without a controller majority, and an index copy starts again in a blob outage.
- A majority of wrong clocks shifts reads by time, and nanoseconds are truncated.
- `lodestar sql` rounds some indirect literals and wide JSON decimals, and CSV turns empty strings into nulls.

## Wrong guesses

- Malformed requests and the cache of batches seemed the gateway's weak points. Neither failed; its one bug was the mapping of an error code.
- The intermediate row never appeared in the recorded runs. Reading the order of two checks found it, and two threads showed it within a second.
- One run ended with a cluster that stayed down. The harness had omitted `cluster.id` for a wiped node, which then waited as documented.
