# The continuous audit

## Problem

`lodestar audit` replays all history, an estimated 40 days for 2 PB. Each shard now compares a checksum of each index with the newest base plus the later
changes (417ac080), so a round follows the size of the table. Checksums add up, so only one replica reads the base, and the others continue from its result.

## Cost

It may be on by default only below 2%. The `memory` workload at b57760b0, with 4 million keys and 20,000 writes/s, ran on 3 nodes of 4 cores of a shared machine.
`audit.interval=5s` kept the audit at its rate, as a node with terabytes would. These are CPU seconds in one minute, of 720 available. The first two rows alternated.

| `audit.rate` per core | The audit's threads | The server processes |
|---|---|---|
| Off | | 132, 135, 165 |
| 4 MiB/s | 11.5, 11.7, 12.4 | 164, 148, 164 |
| 2 MiB/s | 6.1, 6.0, 4.6 | 160, 155, 121 |

The processes' totals vary too much to show the cost. The threads' time omits the index reads, the collector and the JIT, so the first default, 4 MiB/s at 1.7%
of the cores, left no margin. The default is now 2 MiB/s, at 0.8%. That is 4 ns per hashed byte, and 3.8% of the CPU time that the servers used at this low load. In the main job at 500,000 writes/s (`f7c4070`, one run of 30 s), the threads used 0.11 cores: 0.9% of the 12, and 1.3% of what the servers used.

## What the simulator found

Two thirds of the seeds audit twice a second. One large batch had 37 failures, and none was a real divergence.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 33 | A difference after a declared loss | The survivor applies its uncommitted tail before the epoch entry that discards it. It serves nothing in between, but the audit took a checksum then, in the old epoch and below the end of history. | No audit while a bucket awaits its epoch (b57760b0) |
| 2 | A replica is never audited again | An agreement from a clock that was ahead was due, but sorted last. | Order by the absolute age (b57760b0) |
| 2 | The same | The test's rate: in the seed that I traced, one replay of 21 MB at 128 KiB/s takes 164 s. | Seeds with long rows get eight times the rate. |

**Wrong guess:** I attributed the last row to the seeds that fill disks. Logging each batch's length showed an ordinary hot bucket with rows of up to 3 kB.

## Timeouts at the low rate

The higher rate lightened the test and was withdrawn. Seeds 6238165, 6138166 and 6109057 of 22,000 then exceeded the 120 s in which every replica must agree again.
Logging each step's bytes and time showed two causes.

**Wasted reads.** The throttle charges a batch afterwards, so a step began by waiting for its predecessor's last batch, for 65 s in one trace. It had already opened its index
snapshot. The checksum was then below the peers' agreements, and the replica read 10 MB of history again. A step now starts after that wait, and the three seeds pass with the unchanged check.

**Rounds that cannot fit.** With that fix, 3 of the 529 heaviest seeds from 6100000 to 6129999 still timed out. The check needs the running comparison to end, and then one round.

| Seed | One round of the largest shard, by bytes and rate | Needed |
|---|---|---|
| 6119068 | 84 s | 125 s |
| 6121267 | 135 s | 134 s |
| 6123766 | 87 s | 120 s |

The timeout of random runs is now two such rounds if that exceeds 120 s, as it does for 47 of the 529. `AuditTimeout` counts the bytes in history itself, because the auditor's own count would
grow with any waste. All these runs are of `5b64761d` with only the two changes; later commits give the seeds other schedules.

## Details in release 0.4.0

### Continuous audit

Each shard audits its replicas one at a time, the one with the oldest agreement first. Finding a difference needs no other node.

1. It computes a checksum of a snapshot of the index: the row count, and the sum of the rows' hashes.
2. Once that snapshot's offset is tiered, it computes the same from cold history: the newest base, plus the changes after it.

Only one replica of a bucket reads the base in a round. The others continue from its result, and read the base themselves before they report a difference.
Older history is checked only by the command.

After a difference, all other replicas of the bucket are audited next, each from the base. If all agree with history, the differing index stops serving and is [rebuilt](../docs/operations/cluster.md#rebuilding-an-index). Otherwise history may be wrong,
so every index is kept, as is the only replica of a bucket. The alert stays until the replica's next agreement.

| Setting | Default | Effect |
|---|---|---|
| `audit.interval` | 1 day | The time between two audits of a replica |
| `audit.rate` | 2 MiB/s per core, at most 64 MiB/s | Limits the node's reads, and so can make a round longer than the interval |
| `audit.enabled` | `true` | |

| Metric (`lodestar_audit_…`) | Meaning | [Alert](../docs/operations/audit.md#audit-alerts) |
|---|---|---|
| `agreement_timestamp_seconds{table,bucket}` | The last time at which this node's replica was equal to history, or 0 | |
| `different{table,bucket}` | 1 from a difference until the next agreement | At once |
| `consecutive_failures{table,bucket}` | Attempts that could not read the index or history. They are no difference. | At 4 |
| `age_seconds` | The longest time that a replica of this node has gone without an agreement | At 30 days |
| `hashed_bytes_total` | What `audit.rate` limits: each row or image that was read, plus about 50 bytes | |

After `node remove --lost`, a replica is not audited until its new epoch has started. A process or a new replica waits 10 minutes for its first audit. After a difference or a failure, the audit is repeated after 10 minutes, and then
at doubling delays up to the interval. Step 1 keeps the replica's obsolete index files on the disk, and stops if that is full.

While it runs, the audit's threads use up to 1% of a node's cores (measured). By extrapolation, a round takes
15 minutes for 20 million rows of 200 B on a node of 4 cores, and three days for 10 TB on one of 32.

#### Stored progress

`shard-N/audit` holds each replica's last agreement, difference and result of step 1, so a restart repeats only the running step and those of
the last 5 seconds. It has a format version, a CRC-32C and JSON. If it is missing or damaged, the audits start again.

### The method of the command

1. Each replica digests a snapshot of its index, at whatever offset it has reached. A digest is the sum
   of 64-bit hashes of key, version and non-null cells, in 1,024 ranges of the key's hash.
2. One replica replays the stream, from cold history and then from its hot log. A change adds its
   after-image and subtracts its before-image, so the replay holds no rows. It yields a digest at each
   replica's offset and at the tiered offset.
3. The same replica digests the as-of scan of history at the tiered offset. Without `--from-newest-base`, it also replays the changelog files whose
   changes the hot log has, digests the scan at each base, verifies every column, also of expired changes that are still stored, and reads the metadata from the blob store instead of the cache, with bucket 0 also Iceberg's. The history line shows the first of these that fails or differs.
4. If a range differs, these steps are repeated for that range alone, until it has few enough rows to
   list. A bucket of 100,000 rows takes one more pass; one of 250 million takes two.

Only digests and the listed keys cross the network. Four buckets are audited at a time, and a node uses
one thread per shard for it. The hash detects faults; it is not cryptographic.

Replicas also compare a running checksum of the changelog with every entry, and one that differs stops
serving. The audit reports its index as `unavailable`, and its node logs "stops serving". Repair it by
[emptying that node's disk](../docs/operations/runbook.md#replace-a-disk).
