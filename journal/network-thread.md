# One thread for the clients' sockets, which answers lookups

**Problem.** At 280,000 writes/s the shards were 79% busy, and [slow lookups waited for them twice](where-the-time-goes.md): in the leader's socket, and for a follower's confirmation.
About a third of a shard's time went to the clients' packets.

## The design

A network thread owns the client connections, one per client and node. It passes write frames to the shards undecoded, and answers key lookups from their row caches.

| Question | Choice | Alternative, and why not |
|---|---|---|
| When is the row read? | When the request arrives. The answer waits for the proof. | After the proof. A miss would start its disk read one round trip later. Both are linearizable: the row is committed, and no later leader had a quorum when the request arrived. |
| Who refuses a lookup? | Only the shard. The network thread answers or forwards. | Refusals on both sides would repeat the logic of elections, schemas and permissions. |
| Who proves a forwarded lookup? | The shard, on its own links, as streams and scans need anyway | One prover for both saves rounds under misses, but must hold and parse the shard's responses. Not built. |
| How is the cache read? | A sequence lock for each segment of the address table, and a flag for each bucket that is set while an entry is being applied | The lock alone would show half of an atomic batch. |
| How does a reader protect a row from eviction? | It sets a bit in the address table's slot, by compare-and-set | The bit was in the record, whose memory may already belong to another row. |
| What may a follower's network thread confirm? | The term that its shard published before it last sent a message | Publishing in each transition is easy to forget. There is one place where messages leave. |
| What if a follower has learned of a commit that the leader has not applied? | The leader publishes that it is behind, and lookups go to the shard. It applies before it sends, so that is rare. | Sending only the applied index would change what Raft's followers know. |
| Who holds lookup credit? | The network thread | Refunds to the shard's accounts would race with its credit requests. |

A shard probes the network threads and hands over its buckets if one hangs, since heartbeats do not pass through them.

## Gains, each by itself

Single runs on 32-core AMD VMs, with all readers and checkers. The first table is from 4 million keys on tmpfs, at 450,000 writes/s for 20 s.

| Build | Shards, µs per write | Network thread | Write p99, ms | Lookup p99, ms |
|---|---|---|---|---|
| Before; the first run on its VM, which is always slower | 11.8 | | 22 to 393 | 3.2 to 11 |
| The network thread, sharing two cores with streams and tiering | 7.5 | 3.4 | 17 | **6.9** |

So by itself it relieved the shards and **made lookups slower**: it waited for other threads' time slices. With [a core of its own](thread-scheduling.md#four-cores-with-a-network-thread), lookup p99 fell from 6.2 to about 2 ms at 400,000 writes/s.
It saves no CPU time in total. Sends are 46% of the thread, receives and polling 22%, and the lookups themselves 19%.

| Against 0.3.0, closed loop on tmpfs, one run each | 0.3.0 | First version | Now |
|---|---|---|---|
| Lookups alone, millions/s | 4.2 | 3.6; 5.4 with two network threads | 4.1, since a saturated thread shares its lookups with the shards |
| Upserts alone, thousands/s | 1,032; 1,046 | 814, under a profiler | 1,024, since overdue background work may use the thread's core, and a hot bucket starts the next round. Not repeated with the compressed WAL and the pinned shards. |
| `fleet-node` on disk: µs per write; lookup p99, ms | 71; 1.2 | 69; 1.9 | Not repeated. The target of 60% is missed: the network thread takes 26 µs, for 2.1 packets per write. |

## What did not help

Measured in consecutive phases of 10 s of one run at 400,000 writes/s. The three network threads used 1.61 to 1.65 cores before and after.

| Change | Their cores | Cost |
|---|---|---|
| Confirmation rounds every 1 ms instead of 0.5 | 1.56 | Lookup p50 from 0.74 to 1.05 ms |
| Results wait up to 2 ms for a lookup's answer | 1.61 | Write p50 1 ms higher |

## What went wrong

- The first reader checked the sequence lock before the bucket's flag. It could return the intermediate row of a batch that changes one key twice. An independent stress test found that; mine changed each key once per entry.
- A connection that closed with an unsent answer never freed that lookup's credit. The simulator found it in up to 7 of 1,000 seeds.
- When a connection closed, the shard answered all of its waiting lookups at once, into the network thread's queue, where the socket had dropped them before. With rows of 1 MB that exhausted a heap of 512 MiB, in about one of seven runs of `SmallHeapIT` on a busy machine. A closed connection now gets empty frames, which only return the credit.
- Two benchmark runs collapsed, apparently because their VM's memory had never been touched: the first write to each page of tmpfs was slow. Later runs touch 110 GB first, and the same job then ran.

After those fixes, 4,000 new simulator seeds passed. In 3,000 of them, half also paused single shards and network threads.

## The path of a lookup in release 0.4.0

1. The network thread copies the row from its shard's cache, without a lock. It never sees an uncommitted change, or part of an entry.
2. A majority confirms the leader's term (ReadIndex), in a round that starts after the request has arrived. One round serves all of the thread's waiting lookups.
   The thread asks one follower that has been answering promptly, and the other only if the first is late. The follower's network thread answers.
3. The row is sent.

The shard takes over if the row is not in memory, exceeds 64 KiB, or has no confirmation after 250 ms. It also serves the pages of a bucket key, and a share of all lookups while the network thread is saturated. It has the same proof made on its own links, and then reads the index.

Every replica keeps its index
current, so failover rebuilds nothing.
