# A lost rack, a second loss, and all clients reconnecting

These cases were meant to find the next collapse after the [send window](send-window.md) and [deadlines](deadlines.md). None broke a promise. Their latencies are still unknown, since no quiet machine ran them.

## On real processes

One run each, with all checkers. The nodes and the generator shared six cores with other work, on a machine with a load average of 60 to 150. In the first run, each node's threads waited for a core seven times as long as they ran.

| Case | Result |
|---|---|
| `bin/time-capped-link rack-loss --scale 0.25`: two of seven nodes are killed | No request failed, and the final comparison found no violation. The repair ended 100 s after the kill. The write p99 was 0.6 to 1.3 s before it and up to 8.1 s during the repair. Readers fell 34 s behind, until the links' limit was lifted. |
| `second-loss`, at that scale: a second node is killed 10 s after the repair may begin | **21 of 140 buckets lost their majority,** about as many as had both nodes, so the repair had saved few or none. Their 71,389 requests failed. The others kept serving, and the running checks found no violation. The final comparison needs all buckets, and did not run. A rebuild of the command also took CPU time. |
| `workloads/reconnect.yaml`: 600 clients, twice | No failed request and no violation. **The stalls of 5.4 and 2.5 s miss the limit of 2 s.** |

With three-hop lookups and a quarter of the rates, on four shared cores, `reconnect.yaml` stalled for 4.7 and 3.1 s. The suspect is the test's proxy, which runs two threads per connection.
One run with a single-threaded proxy instead had stalls of about 3.0 and 0.7 s, but also one of 5.3 s in its warm-up, without any fault. So that machine could not decide it.

The [earlier run](send-window.md#results) of the second loss failed no request. A trace of each change of voters, on `5fd7ce097` and the same six cores, explains the difference:

| Seconds after `repair.delay` | 1 | 3 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|
| Of 60 buckets, those with three voters again | 0 | 10 | 15 | 17 | 40 | 60 |

The controller and the leaders added all learners within a second. A learner votes once it has the untiered log, here about 250 kB per bucket. Each shard sends those logs in turns of 16 KiB, one at a time, and on the saturated cores a turn took about 25 ms.
So most learners finish together, at the end. That run had 2 s to spare before the second kill, and lost no majority. A repair that takes half as long again has saved under a third of the buckets by then, and one on cores as starved as the failed run's would save fewer. That is an inference, since the failure itself did not recur.

**The window is inherent.** Until the third voter has the log, two of three replicas are gone, and only waiting keeps the acknowledged writes safe. The buckets return with either node, which `CollapseScenarioTest` checks.
Sending one learner's log after the other would halve the mean duration of the copy. It was not built: with the default `repair.delay` of 10 minutes, it would shorten the window from 607 to 604 s.

## Simulated

`CollapseScenarioTest` has the three cases on six nodes, with all checkers, and passed with seeds 1 to 3. Writes resume within 2 s of a loss and take under 0.5 s during the repair, and 200 clients finish their writes within 2 s of a reset.
A second loss that takes a majority stops only those buckets, which recover when the node returns. The simulator has no CPU limit.

**What failed.** The test first limited the links, so that its load used 80% of the busiest. That was 2 Mbit/s, and after the losses the slowest write took 4.7 s in one case and 16 s in another.
The guess was that requests in the link's queue inflate the window's round trip, and so the window. Probing until that round trip stopped falling changed nothing (4.2 s), and was not committed.
A trace showed a window mostly near its minimum of 32 KiB, which by itself is over a second of queue when other traffic leaves 25 kB/s. So the case needs a faster link, which is too slow to simulate in a test.
The window released only a third of the streams' bytes in that trace, which is unexplained.

**The limit is back.** With incompressible writes, the load's busiest link carries 10 Mbit/s, and all links are limited to 12. After a lost rack or a second loss, the slowest write then took 0.21 s with seeds 1 to 3.
Without those writes the same rule gives links of 0.7 Mbit/s, and **writes time out in both cases.** The window's minimum is the likely cause, and no test covers so slow a link.
