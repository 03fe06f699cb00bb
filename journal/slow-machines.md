# Peers judge a slow machine

All figures are from three processes on one busy machine, one run each unless stated.

## Problems

| Case | What happened | What the old control got wrong |
|---|---|---|
| A node pauses for 0.5 s in every 3 s | The p99 of writes was about 460 ms for as long as it lasted, and the status was healthy. | The only test was "no answer for 1 s". The node's histograms start their timers after it resumes, so they showed nothing. |
| A host stalls for some 100 ms | On 60 machines, `DiskMonitor` handed over 16 times for syncs of 7 to 27 ms. | A sync that spans a stall lasts as long as the stall. The mean is weighted by duration, so it stays high for a second, and one more slow sync in that second was enough. The logged time was that decayed mean. |

## Options for a slow node

| Option | Verdict |
|---|---|
| Each node reports the lateness of its own timers | Simple, and exact about pauses. But it misses a slow network and a clock that stops with the machine. Not built. |
| The controller times the heartbeats | It holds them for up to a second on purpose, and cannot judge its own leader. Not built. |
| New probes between the control loops | They cost packets, and measure a loop that serves no request. Not built. |
| **Shards time the heartbeats that they send anyway, and send each peer a vote** | One byte per heartbeat, and two multiplications per reply. |

A voter compares its peers with each other, so its own stalls cancel out. Two votes and a majority are needed, since one voter cannot tell a slow machine from a slow link.
Each round trip is weighted by the time since the previous one: a loaded link has at most two heartbeats outstanding, so a pause of 0.5 s is two samples among thousands.
The followers of a single bucket had no link to each other, and so nothing to compare with. They now keep one.

## What failed on the way

| Rule | Observation | Change |
|---|---|---|
| Slow in 4 of the last 15 seconds | In the simulator, one burst of five stalls within 3 s moved all leaders. | Slow in each of three periods of 4 s |
| The vote ends after 12 normal seconds | With four busy loops on a node's only core, at 30,000 writes/s, the node looked normal as a follower. It regained leaders, and the write p99 was 60 to 1,180 ms for 25 s before the next verdict. | After a first verdict, two slow seconds suffice, and the vote is held for 1 to 8 minutes. The relapse then cost 10 s at 79 to 118 ms. |
| Each shard acts on its own verdict | In that run the node was named after 11 s, but the write p99 was still 1,253 ms from 15 to 20 s. The guess: the first shard's handover relieved the second. | One shard's verdict applies to the node. |

A hold could leave all leaders on a node that has since become slower, so it ends when the other peers are slower than the held one.

## Results

The p99 of writes in windows of 5 s. No request failed and no check found a violation, but the generator was late, so the runs are formally invalid.

| Case | First 10 s | From 15 s on |
|---|---|---|
| `workloads/slow-node.yaml`, pauses of 0.5 s, with `balance.slow-node-delay=1h` as the control | 430 to 465 ms | 365 to 475 ms |
| The same with the default, two runs | 432 to 492 ms | 4 to 10 ms |
| Pauses of 80 ms in every 100 ms, two runs | 84 to 98 ms | 7 to 9 ms |
| `workloads/slow-cluster.yaml`: all nodes pause | 473 to 483 ms | 469 to 496 ms; no node was named, and the controller kept its leader |

In all four faults with the default, the node was named after about 10 s, and the controller's leadership moved with its buckets.

Four busy loops on a node's only core are the less certain case. The node was named after 11 s in two runs. In the two runs with the final rules it was never named, and the write p99 was mostly 12 to 32 ms, at worst 129 ms.
The machine's load was then 80 to 160 on 32 cores, so the other nodes lacked CPU time too, which may explain it. This case, and the gain of the verdict for the whole node, need a quiet machine.

## The disk stays a second signal

One mechanism for both was the aim: the reply could carry the sync time, and the voter add it to the round trip. But a slow disk must lose its leaders within 3 s and from 6 ms per sync, while a machine
needs about 9 s and 10 ms to be told from a burst. And a hung or full disk must act without any peer. So `DiskMonitor` keeps its comparison of sync times, and both signals share the handover and the gradual return.

It now skips a sync if the shard's own tick was at least a quarter as late, which leaves stalls of the host to the peers. Apart from the longest sync, slow syncs must also make up most of the sync time,
which covers a stall of only the syncing thread. Six deterministic cases of host stalls handed over before this change, and none does now. On real processes, `workloads/brief-stalls.yaml` caused a handover
in one of three runs of 0.3.0, and in none of three runs now, alternately.

## Limits

- Two nodes cannot judge each other, and of three nodes only one can be found slow.
- Stalls that recur less often than about every 4 s are not recognized.
- A node whose round trips are always over 10 ms and four times the others', as in a distant region, counts as slow until `balance.slow-node-delay` is raised.
- The thresholds have not been tried on many machines.

## Not reproduced

With 0.3.0, one of 12 nodes was reported to lead up to 130 of 800 buckets for some seconds after a new table's first writes. Twice the even share would fit a handover for a "slow disk", but that is a guess.
In three loads of new tables on 0.3.0 and three on this version, polled twice a second, no node led more than 67.

## Details in release 0.4.0

### Slow nodes

A node that keeps pausing, lacks CPU time or has a slow network is judged by its peers. Each shard averages the round trips of its heartbeats to each peer, second by second.
It finds a peer slow if, in each of the last three periods of 4 s, one second's mean exceeded both `balance.slow-node-delay` (10 ms) and four times that of its other peers.
A single stall and a slowdown of all nodes therefore move nothing. A cluster needs three running nodes to judge one.

Once most peers of one of its shards agree, which takes 9 to 13 s, the node hands over its buckets and the controller's leadership. It keeps its replicas. `lodestar node list`,
the status page and `lodestar_node_slow` name it. After 12 s without a slow second, it regains its buckets as a returning node does.
If it is slow again within ten minutes, two slow seconds suffice, and it counts as slow for at least a minute. That time doubles with each relapse, up to eight minutes.

In a cluster that is larger than its peers, those would carry all of its load. So once it has been slow for 20 s, or again within ten minutes, the controller spreads the leaders evenly over the other nodes. It undoes that 30 s after the node was last slow.

A shard also hands over within 3 s if its WAL syncs take over 6 ms and four times as long as those of its peers. Syncs that a stall of the whole process explains do not count.
