# How many reads of writes are in flight

**Problem.** A shard had at most 32 index reads for writes in flight. On [60 machines](fleet-runs.md#second-attempt-on-disk-correct-but-overloaded-at-half-the-rate), 4 ms or more passed from a read's submission until the loop saw its result.
That allows 8,000 reads/s per shard, so writes queued for up to 153 s beside disks that were 42% busy. But a larger constant [hurts lookups](index-latency.md#attacks) on a fast device, which serves its queue in order.

## Options

| Option | Assessment |
|---|---|
| Twice the product of the highest rate and the lowest latency, as in BBR | Rejected on paper. A loop that waits for a core sometimes sees a result at once, so the lowest latency is not the one that limits the rate. |
| Each shard doubles its depth while its rate rises | Rejected on paper. On a saturated device, a shard gains at the others' expense, so all would reach the maximum. |
| Grow until WAL syncs count as congested | Rejected on paper. That allows 4 ms of queueing, which is more than a lookup's limit. |
| One depth per node, which grows while the latency stays near that at the minimum depth | Chosen |

Every 100 ms, `ReadDepth` takes the mean latency and the mean wait of all shards' reads. The depth grows by a quarter, up to 256, if these three hold, and otherwise shrinks by 30%, down to 32:

- Reads waited over 2 ms for the depth. So a node that keeps up behaves as before.
- The latency is at most 1 + (1 − 32 / depth) / 2 times the baseline, which is that at a depth of 32. So it never stays above 1.5 times the baseline.
- The kernel refused at most 1% of the reads. It refuses them when the device's queue is full, which would delay WAL syncs too.

Every 16th interval measures the baseline again. After a failed step from the minimum, the next waits for 0.8 s: without that pause, a saturated device's mean queue was 12% longer, and with it 2.5%.
The reads on threads, which serve an index in the page cache, keep their 32. A shard with direct I/O has 4.5 MiB more of buffers outside the heap.

## A model of the device

`ReadDepthTest` has two shards with a permanent backlog. All figures are simulated.

| Device | Reads/s at a depth of 32 | With the rule | Mean depth |
|---|---|---|---|
| 4 ms, up to 200,000 reads/s | 16,000 | 120,000 | 241 |
| The same; the latency varies by a factor of two either way | 17,300 | 79,000 | 144 |
| 4 ms, up to 40,000 reads/s | 16,000 | 38,400, at 5.2 ms | 100 |
| 0.1 ms, up to 100,000 reads/s | 100,000 | 100,000 | 33 |
| The same, with that noise | 109,000 | 109,000 | 38 |

With a shrinking step of 20%, the last row had a depth of 41, and the second 107,000 reads/s. I chose the step that protects lookups.

## A real node

`large-index.yaml` with 3 million keys, `index.memory=16MiB` and two shards, in a closed loop beside 1,000 lookups/s. The node and the generator shared 4 cores of a busy machine. Three alternating runs of 20 s:

| | Writes/s before | After | Lookup p99 before, ms | After |
|---|---|---|---|---|
| Saturated | 55,300; 61,200; 51,500 | 63,700; 63,500; 58,900 | 12; 11; 20 | 14; 12; 13 |
| The process is also stopped for 4 of every 5 ms | 7,700; 7,800; 7,200 | 10,900; 10,600; 8,100 | 133; 104; 110 | 165; 168; 225 |

The second case has the fleet's symptom: most of a write's time is the wait for its read. **There the rule gains a third, and lookups pay for it:** the loop is short of CPU time, and now spends more of it on writes.
The fleet's shards were also runnable nearly all the time, so more depth alone will not give them the gains of the model. No device of high latency was available, and the fleet's run has not been repeated.
