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
| `failed-condition-applies-after-loss` | It [still happens](../docs/fault-model.md#declaring-a-node-lost) | The plan of a declared loss now lists the change |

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
