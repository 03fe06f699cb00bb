# Priorities

## Problem

A bulk load raised another table's write p99 from 5 to 450 ms, and its lookup p99 from 1 to 49 ms (`workloads/bulk-load.yaml`).

The shard [guessed](admission.md#the-light-client) who must be protected: a connection below 250 kB/s was light, and beside one a controller narrowed the window.
Online clients with thousands of writes a second are not light, so for them the guess never acted. Their writes waited behind up to 6 MiB of the load, and their
index reads behind all of its reads. No rate tells an online service from a bulk job, so the caller now says which it is.

## Design

- A connection declares its priority in its first ping, so a request carries nothing more.
- Low priority has its own credit. In a shared pool its demands would stop the advances to others, and it would make a bucket full for them too.
- Beside other requests, its writes only fill a fixed window of 192 KiB, and wait while normal frames do. It always gets one frame, because a starved import would fail by its timeout.
- It gets one of eight index reads while others wait. With a strict order, a normal write could be stuck in its bucket behind a low one.

The light connections stay, since they protect a client from others that have declared nothing.

## Measurements

A reduced case: three unpinned nodes with an index memory of 64 MiB, 1.0 to 1.5 million keys, 12,000 online writes/s and loads of 14 s. The machine's load average was 66 to 163, and the online
traffic alone had a write p99 of 9 to 14 ms and a lookup p99 of 4 to 7 ms. Each row is one run, with the range of its intervals of 5 s.

| The load's priority | Online write p99, ms | Online lookup p99, ms | The load's rate against alone |
|---|---|---|---|
| Normal | 151 to 201 | 18 to 37 | 107% |
| Normal | 305 to 1,237 | 24 to 36 | 93% |
| Low, window of 512 KiB | 19 to 41 | 4 to 23 | 107% |
| Low, window of 512 KiB | 56 to 84 | 15 to 23 | 91% |
| Low, window of 192 KiB, chosen | 25 to 29 | 8 to 10 | 96% |

The limits of 20 and 3 ms are not shown to hold: the second fails on that machine without any load. The window and the order of reads were not measured apart.
Flushes and merges of the load's rows have no priority, and neither has its replication.
One run of `bin/time-bulk-load`, reduced to 200,000 keys and loads of 5 s, which stay in memory, gave the load only 68% of its rate alone, and the online traffic p99s of 60 and 30 ms.
