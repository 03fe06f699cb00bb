# A new controller leader must survive its first seconds

## Problem

On 750 nodes the controller changed its leader five times in 14 s. The logs of its three nodes show the same sequence each time: two to six seconds after
an election, both followers report that the leader does not answer heartbeats, and the leader learns that only afterwards. So its control loop stalled for over a second.

A new leader knows nothing about the nodes. All of them send it a complete report: 50,000 leaders in JSON, for code that is not compiled yet, on a saturated
machine. The loop read every ready socket before it ran its timers. Nodes that timed out reconnected, and sent the complete report again.

## Experiments

Three real nodes, and one process that stands in for 747 more, with their heartbeats, timeouts and 67 leaders each. The leader is paused for 2 s. The other two
nodes run for only 25 ms in every 100, on one core each. One election is needed.

| Version | Elections, per run | Until all nodes are answered |
|---|---|---|
| Before | 4, 3 | 17 s, 11 s |
| Calls start in slices of 10 ms, oldest first | 1, 1 | Not within 30 s |
| Newest first; expired calls are dropped; a complete report is answered at once | 1, 1 | Over 29 s, 25 s |
| The same with slices of 200 ms | 3, 3 | 20 s, 24 s |
| Slices of 25 ms, and 10 ms more timeout per node for a complete report | 2, 1 | 7 s, 6 s |

Slices alone made it worse: the leader stayed, but answered only callers that had already timed out. The retries were most of the load, and the longer timeout
removed them. The last version was kept. It has not run on 750 machines.

## Offers of tiered files

They often took more than their 10 s timeout there. All nodes received their first changes together, so 1,500 offers arrived at about the same time every 30 s. Each needs one request to the
blob store, for which there were four threads of low priority. That explains it if a request takes 27 ms, which is within that run's round trip p99; it was not measured.
The requests now have eight threads of their own, and the nodes' first rounds are 40 ms apart.

## Tiered offsets

Every node used to read each table's commit marker, which has an offset per bucket: 64,000 offsets every 30 s on each of 1,000 nodes. The reason was that a replica
deletes WAL only on the evidence of a marker, since a forced recovery can revoke a commit that has none.

| Option | Assessment |
|---|---|
| Read the marker less often | The first version. It only divides the cost by six. |
| Split the marker into pages | Not built. A node's buckets are scattered over all pages. |
| Write one marker per node | Not built. A commit would need a request per node, and a new stored format. |
| The controller's leader quotes a marker that it has written, for the caller's buckets | Built. The evidence is the same, and no stored format changes. If the call fails, the node reads the marker. |

Simulated, with 8 buckets per node and a commit every few seconds, a node read 306 B/s at 6 nodes and 3,705 B/s at 120. It now receives 161 and 162 B/s. The controller answers one call per node,
table and interval. The wire fuzzer found that a response with too few offsets stopped the node; it now counts as a failed call.

## At 1,000 nodes

`ControllerBenchmark` runs 1,000 production nodes with 64,000 buckets in the simulator. It sums the real CPU time of the leader's tasks, and in a failover pauses the controller's nodes for as long
as each task took. It finishes only since [partial placement](partial-placement.md), so there is no earlier figure at this size; at 100 nodes the earlier code took 0.04 to 0.05 cores.

The guess was that decoding heartbeats and offers would dominate, and need a binary format. They were a tenth of the samples. Half was the placement round, which visits every bucket every 2 s, and a fifth
the commits. The total was 0.09 to 0.14 cores in two runs, so none of it was changed.

All nodes had reported 2.0 to 3.7 s after the leader's power loss, in seven failovers. The election takes 1 s. Most of the rest is the timeout of a heartbeat that the dead leader held, 3.5 s at most, which also
spreads the reports. A new leader could announce itself instead; that was not built, because it would bring all reports at once again. Cold code is not measured, since all simulated nodes share one JVM.

The controller's nodes also took their turn at compaction, which can fill a core. From 32 nodes on, they get no tasks; the gain was not measured.

## Balancing under skew

The first test of the whole path, in the simulator, failed: of three hot buckets on one of three nodes, two stayed together. The planner went through the buckets in order, and
light ones filled the third node first. It now takes the heaviest first (`LoadBalancingTest`).
