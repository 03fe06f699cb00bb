# Runs on separate machines

The machines are VMs whose network is a user-space tunnel, and whose processors differ by up to a factor of two. A VM's limit includes its
hypervisor's work, so a one-core VM has about 0.8 cores. Each row is one run. The final figures are in [performance](../docs/performance.md#a-fleet).

## Rehearsals: 6 servers of 4 cores, a tenth of the fleet's load

| Run | Result | What followed |
|---|---|---|
| 40 readers, with flush limits | 150,000 writes/s; 2.2 cores and 92 MB/s per server; write p99 100 to 500 ms per 5 s | Bytes, not packets, are the larger cost |
| The same without limits | The same CPU and latency. A reader of all columns receives 165 B per change. | 250 MB/s at the fleet's rate: zstd for streams, and readers split by bucket |
| 4 readers, with and without limits | See [the packet rate](packet-rate.md) | |

zstd took a reader of all columns to 122 B per change, and a server from 92 to 73 MB/s; the second figure compares 6 servers with 60.

The benchmark could not have run the fleet as it was: every process with clients verified the whole stream, and one thread scanned the whole table each minute.

## 60 servers of one core

Three readers, no cold ones. The rate rises every 30 s. The three seeds have two cores.

| Run | Writes/s per node | Write p99 | Worst history lag | Finding |
|---|---|---|---|---|
| 1 | 2,000 to 6,750 | 1.6 to 8.6 s | 144 s | 39 lookups timed out: the flush limit starved connections |
| 2, half the nodes without the optimizing compiler | 2,000 to 7,000 | 0.5 to 2.5 s | 101 s | The core is full at every rate: batches shrink to fill it, and the compiler takes a third of the JVM's CPU for minutes |
| 3, the build of the 750-node run | 3,000 to 7,950 | 1.9 to 2.5 s | 249 s, rising | Tiering, at a tenth of the weight, gets almost no CPU |
| 4, background threads at full weight, and a later build | 3,000 to 7,900 | 1.2 to 3.3 s | 110 s | Kept for single-core machines |

## 750 servers of one core, 812 machines

1. **The cluster did not form.** The flush limit starved the controller's replication. The seeds were restarted without it, and all 750 nodes reported within 14 s.
2. **First load: 2.25M writes/s, but p99 12 s.** It was all dispatch lag: a sender sent one batch per loop iteration, which was too few with 750 connections. The controller
   changed its leader five times in 14 s, about when the first tiered files arrived. The cause was not established. Its snapshots encoded 50,000 placements on the
   control loop each time, and no longer do unless the placement has changed.
3. **Second load: 2.25M to 5.3M writes/s.** No request failed. From 3M/s the slowest generator machines fell behind again. Three seconds before the end, a generator's JVM
   crashed under generational Shenandoah, so the final comparison of acknowledgments and stream did not run. See [the collector](garbage-collector.md).

The history lag rose to 240 s. It was first blamed on a stuck tiering round, then on the lag monitor. Run 3 above showed the same curve on 60 nodes, with
single nodes that had tiered almost nothing, so starved tiering is the likely cause. The fix was not run on 750 nodes. Offers of files to the controller also often took
more than their 10 s timeout there.

## 60 servers of 4 cores

One run of 15 minutes and one ramp; both completed. What they showed besides the figures:

- Readers that start together with a cold JVM fell 39 s behind, and needed 85 s to catch up.
- After five minutes, the first request rates reached the controller node by node. The early ones looked like outliers, and 3,700 preferred leaders changed in 2 s. Loads
  now count only once they have settled. That fix has unit tests only.
- Cold readers reached 0.37M to 0.46M changes/s each, not 1.6M, with their CPU and network mostly idle. An as-of query of 10 buckets took up to 192 s, and the final scan 4 minutes; its thread was waiting
  for one range request whenever it was sampled. Uncompacted history has one small piece per bucket and round.

## The misses, and what to try

| Miss | Bottleneck | Three attacks |
|---|---|---|
| Write p99 112 ms and lookup p99 94 ms | A lookup is two round trips of p99 15 ms, and waits for its turn at four flush queues: 20 ms at the client, 20 at the response, 6 each way between peers. Servers had 1.6 idle cores. The rehearsals without limits were no faster, so the queues are not the whole cause. | Raise the flush limits until the tunnel takes the idle cores. Confirm leadership without a round trip per lookup. Route a client's requests through a few nodes, so that its connections need no turns. |
| Delivery p99 140 to 250 ms | The commit, a publication every 20 ms, and a turn among about 80 subscriptions | Give streams a flush limit of their own. Share one connection among a reader's tables. Relay a block through one reader per machine. |
| Cold readers and as-of queries | Blob requests in sequence, for pieces of about 11,000 changes | Keep tens of requests in flight per reader. Read a tiered file once for all its buckets. Compact within minutes, not an hour. |
| Latency of a second on one-core nodes | Tunnel, hypervisor and compiler leave under half a core for requests | Start from an ahead-of-time cache. Seal entries less often when the core is full. Use two cores. |
| The generator above 3M/s on 750 nodes | One thread per client serves 750 connections and 50,000 queues | More clients than 60. Several loops per client. Tick only the queues whose deadline is near. |
