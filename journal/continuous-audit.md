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
