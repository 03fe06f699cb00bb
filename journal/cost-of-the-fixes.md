# What the fixes after 0.2.0 cost the main job

They added a checksum to every frame, invariants to Raft, the WAL, sessions and the index, a schema id to each lookup, and the cluster time to each entry.
`memory` at 200,000 writes/s on 2 million keys, 20 s after a warm-up of 40 s, in the order run, on a 32-core AMD EPYC VM. No run had a violation.

| Commit | Server CPU per write, µs | Write p99, ms | Lookup p99, ms | Delivery p99, ms | Generator |
|---|---|---|---|---|---|
| 0.2.0 | 34.5 | 26 | 5.3 | 91 | |
| `123ef22` | 30.5 | 16 | 3.2 | 69 | |
| 0.2.0 | 31.3 | 1,712 | 72 | 1,778 | Saturated |
| `123ef22` | 27.0 | 13 | 1.6 | 342 | |
| 0.2.0 | 29.8 | 877 | 62 | 934 | Saturated |
| `123ef22` | 31.2 | 25 | 8.1 | 76 | Saturated |

The host took much CPU time in the three saturated runs, so their latencies are invalid. The runs show no cost, but their noise would hide one of about 10%.
No change was measured by itself.

## The fixes after build 4e0750cc

They verify files before a commit, charge more memory to the budget, date idempotency keys and fence Flink's writers. Each bug's file has its own cost.

```sh
bin/lodestar bench workloads/memory.yaml --rate 250000 --keys 4000000 --warmup 60s --duration 2m --set wal.retained-size=1GiB
```

The runs are in order, on a 32-core AMD EPYC VM that ran nothing else. None had a violation, and at most 0.1% of the CPU time was stolen.

| Commit | Server CPU per write, µs | Write p99, ms | Lookup p99, ms | Delivery p99, ms | Limits |
|---|---|---|---|---|---|
| `4e0750cc` | 25.5 | 20 | 1.9 | 66 | Missed in one minute |
| `ff34648f` | 25.3 | 22 | 2.0 | 66 | Missed in both |
| `4e0750cc` | 24.4 | 34 | 1.9 | 73 | Missed in both |
| `ff34648f` | 24.8 | 60 | 1.8 | 105 | Missed in one, with a write p99 of 235 ms |
| `4e0750cc` | 23.2 | 18 | 1.6 | 62 | Met |
| `ff34648f` | 23.7 | 17 | 1.6 | 62 | Met |

The median CPU time rose by 1.7%, within the range of the earlier build. The cause of the slow minute is unknown. The runs had no compaction, no idempotency keys and no Flink job, so they do not measure those fixes.

Commit `981993c6` has nearly all of them, among them a witness of each synced client write. It ran the same command with `--warmup 30s --duration 45s`. No run had a violation, but the host stole CPU time in the first four, so their latencies are invalid.

| Commit | Server CPU per write, µs | Write p99, ms | Lookup p99, ms | Delivery p99, ms | Limits |
|---|---|---|---|---|---|
| `4e0750cc` | 31.1 | 124 | 20 | 183 | Noisy host |
| `981993c6` | 28.0 | 38 | 8.3 | 84 | Noisy host |
| `4e0750cc` | 27.9 | 43 | 9.5 | 90 | Noisy host |
| `981993c6` | 28.9 | 53 | 11 | 97 | Noisy host |
| `4e0750cc` | 25.6 | 17 | 2.1 | 63 | Met |
| `981993c6` | 27.6 | 51 | 3.1 | 89 | Missed |

The medians differ by 0.4%. In the only quiet pair, the later build took 8% more CPU time and missed the limits, so a cost of that size is possible.
