# The load generator's threads and CPU

## Problem

The generator must decode every change 40 times, and still send each request within a fraction of the 3 ms limit on lookups. It used
about 35 µs of CPU per write, with one event loop per client and per reader, separate sender threads, and one thread per reader
and table: about 160 threads. Every block of changes woke half of them at once, and the senders waited behind them.

## Changes

**Columns without unpredictable branches.** Whether an update changed a column, and the length of a string, both caused a
mispredicted branch per value. `ColumnValues` lists old values apart, and strings of 8 to 64 bytes are hashed with overlapping
words. Thread CPU time to decompress, locate and digest one change, medians of three alternating processes:

| Reader | Before | After |
|---|---|---|
| 12 columns | 253, 280, 288 ns | 212, 209, 205 ns |
| 4 columns | 86, 89, 89 ns | 64, 69, 67 ns |

**Senders on the clients' event loops, each on its own core.** Clients keep their own connections, but share a few loops that also
generate their requests. Readers share a few more. In single runs at 150,000 writes/s on 8 cores, the request threads' time in the run
queue fell from 11.4 to 1.8 s per second, at equal CPU.

**The whole generator**, at 150,000 writes/s on 8 cores of a shared machine. Two alternating rounds; a third did not fit. Latencies are
of two 5 s periods per run, the second with the history query. The first row also has older servers and a slower cold reader, so only its
CPU and waiting compare.

| | CPU per write | Senders and their loops in the run queue | Lookup p99 | Delivery p99 |
|---|---|---|---|---|
| Before | 36, 34 µs | 8.7, 7.3 s/s | 10, 13; 9, 11 ms | 44, 46; 43, 44 ms |
| After, `clients.pinned=false` | 25, 26 µs | 0.65, 0.65 s/s | 4, 175; 5, 171 ms | 58, 283; 63, 268 ms |
| After | 24, 24 µs | 0.10, 0.04 s/s | 4, 7; 4, 4 ms | 63, 140; 76, 141 ms |

Delivery got worse: here the readers have 4 cores instead of 8, and in the second period the history query competes with them.

Much of the CPU is per publication and not per write. At 400,000 writes/s on the same 8 cores, one run took 17 µs per write: readers 7.7,
senders 5.7, cold decoding 1.9, receivers 1.1. The aim of 15 µs was not reached.

Not timed alone: the fixed heap, the overlapped misses on key states, and the sums of acknowledgments per thread.

## A collapse at high rates

From 450,000 writes/s, requests left hundreds of milliseconds late at 72% CPU, and readers stayed 30 s behind. The guess was that the
senders had too few cores. At half scale, with a collector log, the chain was:

1. Readers fell behind at the start, while the code was not compiled yet, and left the servers' cache of blocks.
2. Their 72 streams read cold history, whose buffers filled the heap.
3. The concurrent collector fell back to pauses of 200 to 600 ms.

The verifier made step 1 likelier. Each of its threads read its own set of buckets, and a server encodes changes once per set, so it
encoded everything twice. Those threads now subscribe to all buckets and skip the others'.

Rates now rise during the warm-up, the heap is 10 GiB, and readers run below the collector and the compiler, with history lowest and
on its own loops. With all of these, 400,000 writes/s ran without such a pause. They were not measured apart.

## No gain

- Shenandoah with huge pages instead of ZGC, in one pair of runs at 250,000 writes/s: 8.8 against 8.7 cores. It stayed for its bounded heap.
- Senders that poll instead of sleeping (commit 18c34d1, removed in 4197a98). Lookup p50 was 1.18 ms against 0.95 and 1.22 ms, with equal
  server CPU. The host was overcommitted; a dedicated machine was not tried.
- Without pinning, both runs had a period with a lookup p99 near 170 ms. It coincides with the history query; the cause was not found.
