# Failover trials on real processes

In the simulator a killed leader is replaced in 20 ms at any index size, because applying an entry
takes no simulated time. Twenty kills on real processes, one every 20 s, showed what that hides.

## A replica that is still replaying

| Kills | Stalls |
|---|---|
| 100,000 keys | 17 under 0.5 s; 1.0, 2.2 and 2.5 s |
| 10 million keys | 7 of the first 11 between 4.8 and 20 s. Then a node could not restart, because an outgoing connection had taken its port, and the rest of the run was void. |

The VM needed about 9 s to start a JVM with a pre-touched heap, so many kills came about 5 s after
the previous victim had returned. That node was using both of its cores. Two causes were found in
the code:

- It counted as ready for an election as soon as its index was open, however many entries it had
  yet to apply, and as leader it could not serve before it had applied them all. A replica that is
  more than 128 entries behind now campaigns last, and hands over if it wins.
  `replicaThatStillReplaysItsLogDoesNotDelayFailover` fails without this.
- WAL reads for replay and for a follower's catch-up ran at background priority, on one core with
  the JIT compiler and in one queue with tiering and streams. They now have threads of their own.

With both changes, 20 kills with 10 million keys stalled for at most 0.33 s. This does not isolate
their effect: that VM restarted nodes faster, and most kills hit the same node. On a machine at a load
average of 40, with 100,000 keys, 14 kills stalled for under 0.6 s, three hit while the previous
victim was down, and three soon after its return (1.4, 4.8 and 5.1 s). A commit then needs the
returning node's acknowledgment, so the stall is its catch-up time.

Repeated on a quiet VM, 20 kills with 100,000 keys stalled for 0.08 to 0.38 s, but 17 of them hit
the same node. On `f3d1b5b`, where they went round all three, the stalls were 0.12 to 0.59 s.
The median of graceful stops also rose, from 0.02 to 0.20 s. Each successor may now be a recently
restarted JVM, but the cause was not isolated, and the VMs differed.

Another VM killed a
second node at the moment when the first victim logged that its storage was open. The stalls were
1.3 to 1.6 s, in which a cold JVM on two cores replayed its WAL and fetched about 10 s of log. No
protocol change can hide that: until then only one current disk is running, and a write needs two.
With the second kill 2 to 6 s after the first victim's launch, the stalls were up to 7.8 s, most of
it the JVM's start.

## A disk that is slow but not stalled

A run with 10 disk operations a second had three unexplained periods with a p99 of 1 s. The first
guess was the generator, which shared that disk. With the slow node on a VM of its own they
remained, and its log showed why. Most of its fsyncs took less than the 1.5 s that counted as a
stall. It kept its buckets for 20 s at a p99 of 0.5 to 1.1 s, handed them over after one longer fsync,
and took them back 11 s later.

| Option | Result |
|---|---|
| A lower stall timeout | Not built. Disks that are all slow, or one that several nodes share, would cause elections under overload. |
| **Compare with the followers** | Chosen. A leader hands over after three syncs in a row during each of which a follower synced newer entries in four ticks. |
| **Stay unhealthy while syncs are slow** | Chosen too. Any sync above 150 ms renews the penalty, for at most 10 minutes. |

With both, the node handed over after 2 s and stayed a follower; p99 was then at most 37 ms.
Reverting either fails `leaderWithSlowerDiskThanFollowersHandsOverUntilItRecovers`. Offering 1.5 million
writes/s for a minute to nodes that served 410,000 caused no election.

That comparison saw only syncs above 0.2 s, so a disk that was merely 10 or 100 times slower kept its buckets. Heartbeats now carry each shard's mean sync time, weighted by duration
because a rate limiter makes most syncs fast and a few very slow. A shard hands over after a second above both 6 ms and four times the slower of two peers.

| Option | Result |
|---|---|
| Time the followers' acknowledgments | Not built. Entries are sent before the leader's own sync starts, so equal disks would often seem faster. |
| Time the sync on the shard's loop | Not built. A busy loop would pass for a slow disk. |
| Compare with the faster peer | Not built. With one fast disk of three, a commit still waits for a slow follower. |

On three processes at 4,000 writes/s, a preloaded library made one node's fsyncs take turns and sleep. One trial each, on a busy machine:

| Time per fsync | 2 ms | 6 ms | 20 ms | 100 ms | 500 ms | 1 s |
|---|---|---|---|---|---|---|
| Both shards had started to hand over after | Never; write p99 was 11 ms | 1.0 s | 1.0 s | 1.3 s | 1.2 s | 1.6 s |

## A real failed fsync

The node's data directory was on ext4 on a loop device. `chattr +i` on the backing file makes the
kernel fail its writes with EIO, and `chattr -i` repairs it. The process exited with code 70, and
restarted on the same mount without manual edits. No request failed and no promise was violated.

## Leaders returned to a cold node

`balance.leader-delay` counted from the failover, so a node that had been down for longer got all of
its buckets as soon as it was ready. With a delay of 2 s and 5 million keys, five of six graceful
restarts stalled requests for 1.1 to 1.8 s. The delay now counts from when the node is ready. With
5 s and 10 million keys, on another machine, the worst of 20 was 0.36 s.
