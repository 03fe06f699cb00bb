# Readers that fall behind

The pacer that is described here has since been replaced by [priorities](network-priorities.md).

**Problem.** The first version sent caught-up readers the same bytes, and served every other reader by its own WAL
read and encoding. After any stall of a second, all 36 live readers were behind at once. Catching up then took a third
of the servers' CPU, and never ended: at 75,000 writes/s the delivery p99 grew to 63 s over 10 minutes.

**Choice.** Two measures, which were introduced together and not measured apart:

- The encoded blocks of the last 10 s stay in memory, so a short stall costs only the sends.
- Readers beyond that share one sweep of the log if their lags are within a factor of two. The sweep is encoded on one
  background thread, which bounds its share of the node.

With them, the baseline's 10-minute run recovered from a stall of 3.5 s, and its delivery p99 was 52 to 90 ms in seven
of the following eight minutes.

**The cache's index.** A `TreeMap` per bucket cost 3% of a node at 75,000 writes/s, nearly all in cache misses while
inserting and evicting. Ranges almost always arrive in order, so it is now a list with binary search, and eviction only
clears the block. The index then no longer appeared among the profile's 30 largest items.

**The pause between publications** was a fixed 20 ms. Its cost is per reader, so it is now 0.5 ms per subscription,
from 5 to 40 ms. With the reference workload's 72 subscriptions, the delivery p99 at 150,000 writes/s rose from about
35 ms to about 60 ms; a single reader waits less than before.

# The soak's readers that never caught up

## Reproducing it

The 30-minute soak failed with live readers two minutes behind and a write p99 of seconds. The first guess was the cost of log reads. It was wrong, or at least
not enough: one node at 25,000 writes/s brought 36 readers back from 40 s in 10 s, a local soak at 20,000/s stayed below 3 s, and so did four minutes on virtual machines with three
generators, whose links had ample room.

Limiting the links reproduced it. Each generator receives 78 MB/s. Its link was capped at 150 Mbit/s for 30 s, which puts every reader behind and fails some requests in any
version, and then at 1 Gbit/s, while a server failed every minute. Each row is one run; the faults fell at different moments.

| Version | Worst lag, then 95 to 130 s later at 1 Gbit/s | Write p99 per 5 s, once the backlog of writes was gone | TCP retransmissions/s per server |
|---|---|---|---|
| Before | 34 s, then 71 s | 6 to 13 s | 1,400 to 1,900 |
| The cache changes below, and a pacer with a floor of 1.25 times the write rate | 33 s, then 87 s | 4 to 13 s | 1,500 to 2,300 |
| A pacer that may fall to 0.25 times; blocks of 256 KiB | 44 s, then 122 s | 0.16 to 2.4 s | 200 to 600 |
| A floor of 1.05 times | 42 s, then 58 s | 0.1 to 8 s | 200 to 1,700 |
| The same with a floor of 1.1, and log blocks by bucket, oldest first (kept) | 40 s, then 28 s | 0.1 to 1.9 s | 100 to 550 |

With the cap then lifted, the last version reached the end in 55 s through another fault, with a write p99 of 27 to 150 ms. The one before it stayed 60 s behind for 75 s
although its generators received twice the live rate, which showed that congestion was not the only cause. That the original soak failed in this way is likely, but not proven:
its links were not measured.

## Causes

1. **Congestion.** About 80 connections per generator each sent as fast as TCP allowed. Requests shared the losses, and streams that were silent for 1.5 s dropped their
   connections with the data in flight.
2. **Excess bytes.** A log block held many buckets, and was sent if any part was needed. Counters in a local cluster showed 2.3 changes sent for each one needed.
3. **Busy buckets.** Every lagging bucket got the same bytes per read, so a busy one lost ground while its reader gained on average.
4. **No sharing.** A log block had only the columns of the subscribers that were waiting at that moment. The others read the log again, and replaced it in the cache.
5. **No way back.** A channel whose readers were all behind published nothing, so they left the log only if a whole read fitted between two publications. And after a log read
   the buckets were at different cached blocks, none of which was half useful.

## Changes

**The cache** always gets the publications, keeps them for a minute, and judges a replay as a whole. Log reads resume at their last entry instead of the preceding sample.
One node at 100,000 writes/s with a cache of 256 MiB and 36 readers, on a shared machine, before pacing; single runs, in seconds until all readers were current:

| Readers | Before | Replay if half of it is needed | If seven eighths are (kept) |
|---|---|---|---|
| Paused for 5 s | 1.7 | 1.7 | 1.7 |
| Paused for 12 s | 8.7 | 4.2 | 3.7 |
| Closed, and reopened after 10 s | 18.8 | 7.2 | 6.2 |
| Paused for 30 s | 18.7 | 27.2 and 16.7 | 10.7 |

A half was too little, because excess is paid per reader and a log read only once. In the last row, the CPU time of WAL reads fell from 3.3 to 0.8 s.

**The pacer** times acknowledgments that ride on credit frames. A smaller credit window was rejected without a trial: it cannot go below one block per connection, which is
already too much for such a link, and it would slow live readers. A floor below 1 protected requests best, but the slowest reader then lost 0.7 s each second, and retention
would have overtaken it. The price of pacing: a reader starts at 1.25 times the write rate plus 1 MiB/s, and needs about two seconds to reach 100 MB/s. Beside another
sender's standing queue it gains only a tenth of a second each second.

**Log blocks** hold one bucket with all the channel's columns. The buckets and the subscribers that are furthest behind go first. In a local cluster, log reads fell from 18 to 2 million
changes on the busiest node when the subscriber furthest behind led each read, and log blocks could use the memory that publications left; the two were not measured apart.

Runs on an overloaded machine could not tell a stall from a lack of CPU, and five of them were spent on guesses. `GroupCatchUpTest`, in simulated time, showed two starvation bugs of the
new code within minutes: a cached block that was refused for ever kept its bucket from being read, and a replay took the pacer's whole allowance. Its 12 readers, 19 to 30 s behind,
now catch up in 4 s, are sent 1.08 times what they need, and read each change from the log about once.

## Thousands of buckets on a node

With 4,000 buckets on three nodes at 100,000 writes/s, readers fell behind while the JVMs were cold, and never recovered. Each block that a subscriber was sent cost a search of the cache for each of its 1,333 lagging buckets,
which took 1.2 of the stream loops' 1.85 cores. A turn now visits them once, and then follows the channel's chain of published blocks, or sweeps the buckets' log blocks (`86668d5`). The same commit skips the binary search for a reader at or before the oldest cached range; the parts were not measured apart.

| `workloads/memory.yaml --buckets 4000 --keys 500000 --rate 100000`, from 30 s after the warm-up's start | Delivery p99 per 5 s | Write p99 |
|---|---|---|
| Before, two runs on a quiet host (one with 1 million keys) | 19 s, rising to 52 | 0.1 to 2.4 s |
| After, one run on a noisy host | 30 to 100 ms above the write p99 | 0.3 to 5.7 s |

The shards are saturated in both, at 57 µs per write. Publishing to current readers still costs 5 µs per write there, because each has an object per bucket.

## Left open

- **Pacing is slow when the CPU is short.** The one-node trial above was repeated twice with the final code, but at a load average of 16 to 108 on 12 usable cores, against 12 to 25 before.
  A pause of 12 s took 8 and 51 s, and after one of 30 s the readers were still 17 s behind a minute later. Late acknowledgments hold the pacer at its floor, as designed; how much of
  this an unpaced version would have suffered too is unknown. It needs alternating runs on a quiet machine.
- A controller failover restarts the cycle of file collection. With a fault every minute the blob store grew to 11 GB in 8 minutes, and fell to 5.8 GB after the faults.
- The benchmark's final comparison reads the offsets around a write of unknown outcome again, and aborts if retention has removed them. That ended the last run above; `audit` passed.
- Readers that fall back to history are not paced, and one with few columns still fetches most of each row group. A wiped node has no log, so its lagging readers go there;
  the blob store then sent 90 MB/s instead of 35.
- A new leader has no cached blocks.
- The `memory` profile at its full rate was not run with readers that fall behind.

## Continuing a replay

On saturated nodes at 450,000 writes/s, the search for each lagging bucket's block was 11% of the stream loop, because a turn ends after 256 KiB, which is about one block. A subscriber now remembers the last block of a replay that covered all its buckets,
and searches again only if the next block is not needed as a whole. The gain was not measured.
