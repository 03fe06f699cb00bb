# The servers' garbage collector

A lookup's p99 limit is 3 ms, and it passes through two servers, so pauses must stay near a millisecond.

Single runs of the reference workload at 75,000 writes/s, on VMs of 4 cores with 9 GB heaps:

| Collector | Result |
|---|---|
| ZGC, heap growing on demand | Latencies of seconds until every heap page had been touched once |
| ZGC, heap touched at startup | 22 s to start, against 5 s with huge pages |
| G1 with huge pages | Pauses of 20 to 28 ms |
| Generational Shenandoah with huge pages | Pauses under 1 ms |

ZGC was the first choice. Its heap is shared memory, for which kernels disable huge pages by default. On these
nested VMs a first touch costs 2 to 3 ms per MB, and a dependent cache miss 750 ns without huge pages against
500 ns with them. The baseline shows the first effect: its p99 fell from seconds to 30 ms when its heaps stopped
growing. The two collectors were not compared in alternating runs at equal commits.

Generational Shenandoah with compact object headers was the default for a while. In a fleet run, one of 50 load
generators with those options (Temurin 25.0.3) died of a segmentation fault in compiled code, on a stale reference,
right after its first old-generation phase. The cause was not established, but a collector that corrupts the heap
could corrupt rows, so both options, which are new in JDK 25, were dropped. Most of a server's heap is a few large
arrays without references, which a single generation marks cheaply.

Single-generation Shenandoah is the default. Its costs:

- Only the initial heap gets huge pages, so production sets `-Xms` to the heap's size. Touching half of a
  developer's memory at each start would be worse than the default's page faults.
- Oracle's JDK builds lack it.
- Two of its threads woke 800 times a second each, for 1.5% of a 4-core node. Their interval is now 10 to 20 ms.

One failure: `-XX:-ShenandoahUncommit` was committed without starting a server, and without the flag that unlocks it
no server started.
