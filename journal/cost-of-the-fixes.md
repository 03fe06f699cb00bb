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
