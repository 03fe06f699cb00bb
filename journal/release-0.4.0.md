# The checks before release 0.4.0

A developer (a model) ran these on 6 cores of a shared machine with 32, at load averages of 50 to 80. No latency here describes the product.

## The rolling upgrade

`bin/test-upgrade` passed with 600 s of load, on `8f9b22f2f`. Its twelve restarts and the finalization took the first 310 s. The promise check and the benchmark found no violation, and Flink's copy had all 120,000 rows without a restart of a job.

| Client | Failed writes | When |
|---|---|---|
| The benchmark, at 5,000 writes/s | 0 | |
| Java | 0 of 143,119 | |
| The command line, with a timeout of 4 s | 0 of 19,655 | |
| Java, with a timeout of 700 ms | 467 of 133,086 | 166 in the first 20 s, before any restart. Nearly all others within 3 s of five of the twelve stops. |
| HTTP, refused | 2,144 of 70,955 | While the node that the client had drawn was down |
| HTTP, unknown outcome | 300 of 70,955 | In the 4 s before a restarted node was ready |

**The HTTP failures are the client's.** It draws one of the three nodes for each request, and never asks `/ready`. A starting node holds requests until it can serve them, which outlasted that client's timeout of 3 s. One request ended early with an unknown outcome, during a stop, as the [known reset](bugs/graceful-stop-resets-connections.md) would cause.

**The short timeouts met saturated cores.** The six cores were under 1% idle, and each node's threads waited for a core 2.6 times as long as they ran. The two longest stalls, of 3.7 and 1.5 s, were queues on a node whose JVM was under 20 s old, when it took over half of a stopping node's buckets.

**A graceful stop is not free, though.** With the benchmark alone on those cores, nine of ten stops delayed their slowest request by 0.4 to 0.8 s, and none failed one. The starts delayed none by over 0.15 s. The nodes' traces showed either no slow request, or every stage slow at once on the surviving nodes.
The simulator, which has no CPU limit, keeps a stop under 0.3 s. The rest was not isolated, so a timeout below a second can expire during a rolling restart on busy machines.

## The data of killed releases

`bin/test-killed-release` loaded three nodes of each release with about 3,500 recorded writes/s beside the warm-up of the main job, and killed them with SIGKILL. The later build found every acknowledged write, and the audit of all 206 buckets found no difference.

| Killed release | Acknowledged writes in 45 s, opened by `5fd7ce097` | In 30 s, opened by `56e8a2be4` |
|---|---|---|
| `ee12a0a` | 177,001 | 102,751 |
| `4e0750cc` | 170,572 | 106,555 |
| `d0593090` | 166,653 | 97,053 |

The fixture of 0.4.0 was written by `9090a9c15`. It has no state of a finished erasure, and no transaction that was unfinished at the kill.

## Random seeds

**The simulator ran 24,500 new seeds, not the planned 30,000.** The machine had no more CPU time. The first 6,000 erasure seeds were meant as general ones: their range had just been given to that test, which was noticed late.

| Commit | General | Transactions | Upgrades | Erasure | Three-hop lookups |
|---|---|---|---|---|---|
| `94040bc84` | | | | 2,000 from 81,000,000 | |
| `5fd7ce097` | | 3,000 from 45,100,000 | 2,000 from 71,000,000 | 4,000 from 82,000,000 | |
| `d7725d98c` | | 4,000 from 45,200,000 | 2,000 from 72,000,000 | | 1,000 from 50,500,000 |
| `fe057ae7f` | 2,000 from 38,000,000, and 1,500 from 39,000,000 | 2,000 from 46,000,000 | 1,000 from 73,000,000 | | |

None of these failed. In an unfinished batch, seed 84000083 failed on `fe057ae7f`, because the test left a transaction in doubt after a declared loss. `c3334a6b9` makes it resolve those, as an operator must.

The model-based test ran the 300 seeds from 900,000: 144 on `d7725d98c`, 12 on `d365ce625` and 144 on `fe057ae7f`. Two failed, both through faults of the product, which are fixed.
Seed 900111 found a [refused repetition](bugs/repetition-refused-after-name-swap.md). In seed 900179, `table key-horizon --reset` failed because a leader changed; it now asks the new one, which `KeyHorizonScenarioTest` checks.

## Bugs

- [Elections outlasted their terms on slow disks](bugs/stalling-controller-exceeds-history-lag.md).
- [A cut had a lower bound of the time as its upper bound](bugs/cut-with-unverified-time.md).
- [A node with an old disk got new formats during a finalization](bugs/old-disk-during-finalization.md).
- Once writes erased the cells of dropped columns, a prepared increment's guard on such a column looked unsafe, and blocked plain writes of its row. `TransactionFaultScenarioTest` caught that. Such guards are now skipped.
- The [lost majorities in a second loss](collapse-cases.md#on-real-processes) are no bug.
- The simulator's cancellation of a drain could overtake the drain, which then stayed. A drain now carries the metadata version, as the real client's does. `FaultScheduleTest` failed with 5 of 8 seeds before.

## The README and the archive

From a fresh clone of `d7725d98c`, `bin/lodestar demo` found no violation and failed no request, and `bin/release` wrote the archive. All 1,558 relative links of its documents resolve.
Outside the checkout, the archive ran `workloads/memory.yaml` for 20 s at 10,000 writes/s with 200,000 keys. It had no failed request and no violation, and missed the latency limits on these shared cores.
