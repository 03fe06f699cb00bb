# A send window in place of a congestion controller

## Problem

On links that readers mostly fill, a repair stopped the readers, and readers that needed more than the link stopped the writes. `bin/time-capped-link` reproduces both. Unless stated, the runs
below have `--scale 0.25` (links of 100 Mbit/s), all checkers on, and shared 32 cores with other builds at a load average of 15 to 130. Each is one run, and latencies are p99s per 5 s.

| 0.3.0 | Before the fault | Afterwards |
|---|---|---|
| `repair`: links 76% used, one of 7 nodes killed | Writes 37 to 55 ms, lookups 35 to 52, delivery 70 to 86 | Writes and lookups 300 ms with peaks of 29 s. Delivery rose to 151 s. After 155 s the repair had not finished, 13 buckets had no leader, and writes failed. |
| `hot-bucket` at full scale: 790 Mbit/s needed, 160 available | Writes 5 ms, lookups 1.4 | Half of the 12,600 writes/s got through, after 2.5 to 30 s. 41,754 requests failed. |

A first report, with all nodes on one loopback interface and new connections unlimited for their first second, had shown deliveries of 18 s.

## What `BandwidthScheduler` got wrong

It lowered the sockets' pacing rates once the mean queueing delay exceeded 50 ms ([its design](network-priorities.md)).

| Mistake | Evidence |
|---|---|
| It acted after the queue had formed, and tolerated one of 50 ms. | Lookups took 35 to 52 ms on a link that was 76% used, with no fault: each publication went to the link at once. |
| It did not control replication, so it slowed the readers for a repair's traffic. | All six survivors logged that they slowed live streams. Their links stayed at 100% to the end. |
| It concluded that congestion was someone else's if its lowest rate had not helped in a second. | Sockets held up to 4 MB each, which no rate removes in a second. In `hot-bucket`, it never regained control. |
| It took a lack of CPU time for congestion, and then needed seconds to raise the rates. | On 60 machines, 11 of 17 sudden delays of readers came within 3 s of such a decision, and three stalls of 4 to 11 s had no fault at all. |
| A connection had one class. | One lagging bucket demoted all of a reader's buckets. |

Separately, a new replica got its leader's whole retained log, up to `wal.retained-size` per node, although history has all but the last 30 s of it. It now starts at the tiered position, with the
snapshot that a cut of the log there would store. The price is that a replica which has moved serves a shorter hot log, so readers that are far behind go to history sooner.

## The choice

Bulk bytes wait in the node until earlier ones are acknowledged. [The architecture](../docs/concepts/architecture.md#the-network) has the rules. The window is the best recent rate times a round trip and 2 ms, so the queue
is bounded by time, and no state outlasts a second or two. It still estimates two quantities, because a fixed window is either too small for 10 Gbit/s or a queue of seconds at 100 Mbit/s.

The earlier entry rejected a window, because it could not go below one block, and because a reader's acknowledgments include its CPU time. Both objections fall if the send queue releases parts of a frame, and if
the acknowledgments are TCP's.

| Option | Verdict |
|---|---|
| A window per connection | Rejected on paper. The minimum windows of 40 readers add up to a long queue, and each burst would start from that minimum. |
| One window, from the sum of all sockets' unacknowledged bytes | Rejected on paper. One dead or distant reader would hold it. |
| **One window, in which any acknowledgment frees all earlier bytes** | Chosen. It measures only the queue that the connections share. |
| A third connection between peers for old entries | Rejected on paper. A follower that becomes current would switch connections, and the reordering causes rejections. Reads of a quarter of the window delay new entries as little. |
| Strict priority, without a share for repair | Readers that need 103% would prevent a repair for ever. An eighth delayed the readers of a node at 96% by 1.3 s, so it is a 16th. |

## What failed on the way

| Version | Case | Result | Cause |
|---|---|---|---|
| A flow may take the whole allowance | `hot-bucket` | As bad as 0.3.0 | Bytes that TCP still held counted as delivered once later ones were acknowledged. The sockets filled to 4 MB, and their backlog inflated both estimates. |
| All sockets together hold half a window | `hot-bucket` | No failed write; writes 50 to 107 ms, lookups 33 to 89 | The round trip was measured at 1 to 8 ms instead of 0.05, since a burst followed the timed bytes. |
| Only a probe is timed; steps of 0.5 ms instead of 1 | `hot-bucket` | Writes 73 to 112 ms, lookups 86 to 138 | Samples of 2 ms measured the token bucket's burst: 130 MB/s on a link of 20. |
| Samples of 25 ms | `hot-bucket` | Writes 15 to 17 ms, lookups 11 to 15, link 99% used | |
| The same | `repair`, before the fault | Delivery 230 to 370 ms | A receiver delays the acknowledgment of less than one segment by up to 40 ms, and segments of 64 KiB are longer than the window. |
| Readers acknowledge after each read | `repair`, before the fault | Writes 19 to 23 ms, lookups 13 to 16, delivery 63 to 72 | |
| A catch-up waits until its connection holds nothing | `repair` | One bucket's delivery rose to 54 s | On a saturated link a connection always holds live blocks. It now waits only for its own previous turn. |
| Priority only through smaller windows | Simulated repair | Delivery 340 ms instead of 60 | One acknowledgment freed room for two classes, and the repair's loop polled first. |
| Probes with a backoff, to any flow | 10 of 20 simulated readers unreachable | The others waited 590 ms | The probes went to the dead. Flows without unacknowledged bytes now need no backoff. |
| The window covers the best round trip | A simulated node that runs 0.5 ms in 7 | Delivery 610 ms; now below 100 | The old controller's mistake again. A wait after which the link is empty now enlarges the window. |

One fault was found by reading: a reader on the node's own machine, such as its HTTP streams, acknowledges at once and would free the link's window. Such connections have a window of their own.

## Leaders

With the network in order, the readers of one or two nodes still fell behind by up to 1.4 s. Those led 26 to 28 buckets where the mean was 23.3, and so needed 96 to 103% of their links. A transfer to a new replica
waited for `balance.leader-ramp`, even on a warm node, while the transfers that the planner had paired with it did not. Peers now report how many buckets they lead. A transfer to a node with no fewer waits for the whole ramp,
one to a node with two thirds as many does not wait for it, and a leader that leaves a bucket avoids the busiest successor. In `LeaderBalanceTest`, the most leaders on one node were 26 for 5.5 s, and are now 25 for 1.5 s.
The failover itself still chooses by hash, and gave 20 to 26.

## Results

No run failed a request or violated a promise, and each repair finished. The full scale of the cases with seven nodes was not run.

| Case | Before | During |
|---|---|---|
| `repair`, from 5 s after the kill through repair, joining and drain | Writes 24 to 32 ms, lookups 14 to 19, delivery 68 to 87 | **Delivery at most 393 ms.** In 32 of 34 intervals, writes 23 to 64 ms, lookups 12 to 30 and delivery 71 to 367. In the two in which the repair began, writes 250 and 287 ms, and lookups 132 and 116. |
| `stalls` of 0.1, 0.2, 0.3 and 0.5 s | The slowest delivery of a second: 50 to 94 ms | 188, 332, 491 and 887 ms. The next second was normal, except after the last: 288 ms, then 130. A link that is 76% used needs 1.6 s for that backlog. |
| `saturated`: 70 Mbit/s where 76, and then 88, are needed | Without a limit: writes 5 to 9 ms, lookups 1 to 4 | Writes 53 to 68 ms, lookups 20 to 37, except for 172 and 93 when the repair began. It took under 20 s. |
| `hot-bucket` at full scale | On the limited link without readers: writes 6 to 8 ms, lookups 3 to 4 | All writes got through. Writes 18 to 21 ms, lookups 11 to 13, from 10 s after the limit was set; until then up to 134 and 155 ms. One later interval, in which the limit was lifted, had lookups of 134 ms. |
| `blob-outage` | As `repair` | The indexes came from peers in about 40 s. Delivery reached 1.3 s on nodes with 26 leaders. |
| `second-loss`, `rack-loss`: five links then need 102% | As `repair` | Only readers fell behind, by up to 34 and 59 s. Writes about 72 ms and lookups 44, with peaks of 442 and 251 ms when a repair began. |

The last three ran before the changes to the leaders and the limit of a quarter of the window per release.

**Two targets are missed.** The p99s should stay within 1.5 times those before a repair, and within 3 times the idle ones on a saturated link.

- When a repair begins, the slow writes waited for their shard (154 ms in its queue and 109 for a round, in one trace) or for a peer. Every node then opens ten replicas and loads their indexes with code that is not yet compiled, and the machine's load
  was 95. Drain and joining, which move eight buckets at a time with warm code, showed no such peak. A quiet machine has to tell how much of it is the product's.
- A request crosses its node's link two to four times, and each time waits behind a window of at least 32 KiB: 3.7 ms at 70 Mbit/s, and 1.6 ms at 160. A shorter queue needs polls more often than every 0.5 ms, or a link that is left partly idle.

On loopback, at 100,000 writes/s with 40 readers, the servers took 34.1, 33.3 and 38.2 µs of CPU per write with the first version of the window, and 34.4, 35.1 and 39.1 without it, in alternating runs. The machine was too busy to compare latencies, and the main job's full rate was not run.

## Not done

- Snapshots, HTTP responses and the traffic of the blob store bypass the window. A snapshot with many idempotency keys has up to 32 MiB.
- A queue at the receiver's link is bounded only while no other receiver of the node acknowledges faster.
- On a link that is too slow, the readers that fall behind first get almost nothing, while the others stay current. The worst lag therefore grows by up to a second per second.
- It was not run on 60 machines, nor with a real round trip above 1 ms; the simulator covers 25 ms.
