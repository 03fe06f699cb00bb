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

## Where a kill's stall goes

The reference workload at 200,000 writes/s, heaps of 16 GiB, one run on a host that stole 4 to 16% of the CPU time. From the nodes' logs:

| Step | Time after SIGKILL |
|---|---|
| The peers and clients see their connections reset | 175 ms |
| 66 of the 67 buckets have a leader that serves | 210 to 240 ms |
| The last one has | 280 ms |

The first guess was the election. But Linux frees a dying process's memory before it closes its sockets. An idle JVM with one connection:

| Heap | From SIGKILL to the peer's end of stream |
|---|---|
| 2 GiB in huge pages | 30 ms |
| 16 GiB in huge pages | 133, 136 ms |
| 4 GiB in small pages | 780 ms |

| Option | Result |
|---|---|
| Suspect a busy link after 100 ms of silence | Not built. A dying process looks like a paused one, and this host pauses processes for that long. |
| A second process that shares the address space, so that the memory outlives the sockets | Not built. Tools and the OOM killer would see two servers. |
| Request votes before the candidate's own is durable | Not built. It saves one fsync, and a candidate that restarts could use those votes with another log. |
| **Follow a hint without backoff** | Chosen. A replica that had won but did not serve yet named itself, and the client left it for the next replica, which sent it back. Each step waited up to 40 ms. The client now stays, and follows each new hint within 2 ms. |

With a large heap or without huge pages, a kill therefore costs up to the timeout for silence.

## A leader that only clients reach

The worst stall after silence came from partitions, not pauses. The leader's links failed after 1 s, and it then waited another 0.5 s for them to reopen,
holding its clients' requests while its successor already served. That wait is meant for a reset connection, and no longer applies to voters that were silent.
One write in the simulator, 30 seeds, simulated time; the first two rows show the hints' gain alone:

| Fault | Before: median, worst | After |
|---|---|---|
| Kill | 7, 27 ms | 5, 11 ms |
| Pause | 1,001, 1,083 ms | 1,001, 1,055 ms |
| Partition from the other nodes | 1,489, 1,552 ms | 989, 1,056 ms |

## A node's return

| Problem | Change |
|---|---|
| A follower learns the commit index only as far as its log reaches, so one that was minutes behind reported itself ready. After `balance.leader-delay` its leader could start a handover, and defer proposals for up to 1 s. | The leader compares the follower's acknowledged index with its own commit index. `followerThatIsCatchingUpGetsNoLeadership` fails without this. |
| Such a follower was asked first to confirm lookups, although its loop is the busiest. | It is asked only as a spare. |
| Every group of a shard read and sent 256 KiB of backlog at once, as fast as the link allowed. | One read at a time per shard, at 32 MiB/s plus twice the rate of proposals. Reads for which a commit waits are not paced. |
| Up to 32 buckets per shard changed leaders in one moment. At 60,000 writes/s on a shared machine, that window had a write p99 of 276 ms. | Under load, one in 64 of a shard's buckets moves per half second. |

The last three were not measured apart.
