# Three hops, ReadIndex or a lease

**Problem.** A lookup must come from the current leader. ReadIndex proves that with a round trip after the lookup arrives, so a lookup takes four hops: client, leader, follower, leader, client.
[About half of a lookup's time](where-the-time-goes.md) was that confirmation. The server must hold the proof, and no clock may be trusted.

## Options

| Option | Hops | Result |
|---|---|---|
| ReadIndex | 4 | Kept as `LeadershipProof.READ_INDEX`, and as the fallback |
| The client asks a follower, which tells the leader | 3 | **The default** |
| The same, with the follower's frames paced like ReadIndex rounds | 3 | Measured, and not committed; see below |
| The client sends the lookup through a follower | 3 | Not built. The follower would have to relay the caller's identity and credit, and a dead follower would lose the lookup. |
| The client compares the terms of the leader and a follower | 2 | Not built. The server would send rows that it has not proved. |
| A lease | 2 | Built and removed, since it trusts a clock; see the last section |

## The design

The client sends a nonce with each lookup frame. In the same flush it sends that nonce and the frame's groups to as few followers as make a majority of each with the leader.
A follower sends its published terms to the leader, on the link that ReadIndex uses. The leader counts them by the rules of a ReadIndex answer.

**Why it is linearizable.** ReadIndex needs only that a quorum knew of no later term at some time after the lookup *began*. That the lookup has *arrived* is just the usual way to know it.
The follower learns the nonce after the lookup began, and the leader reads its own term and the row after that too. Terms never fall on a replica that confirms, so no later leader had committed anything when the lookup began.
The row is committed, and includes every commit that this leader has revealed. If a successor commits before the row is read, the lookup takes effect just before that commit, which is still within the lookup.
So the order of the follower's statement and the read does not matter.

| Question | Choice | Alternative, and why not |
|---|---|---|
| What names a lookup? | A connection id from the leader, and a nonce that starts at random and must increase | A random nonce alone. The server could not refuse a reused one, and two clones of a VM draw the same ones. The id also bounds the unmatched terms per connection, and names the leader's thread. |
| Can one client harm another? | It would have to guess both numbers | A nonce from 0 would leave only the id, whose generator's other outputs every client sees. |
| When does ReadIndex take over? | At once if the asked followers are no quorum, have no working link, or decline. Otherwise after 1 ms or three round trips. | |
| And the next lookup? | It does not wait for that follower until its terms have been on time again, on this connection | The leader's own view of its links misses a cut between the client and the follower. |
| Which follower? | One in the client's rack, else the next node id after the leader's | A random one would spread the terms over more packets. |
| A follower that is far away? | If its link is slow, its terms must beat a round with the other follower | The first version waited for it up to the full timeout on every lookup. |
| When does a client start? | With a connection's eighth lookup frame | A command that makes one lookup would open connections that it never uses. |

Lookups that reach the shard (misses, pages, large rows) still use its ReadIndex.

## Results

**Simulated,** so without CPU cost (`ProofBenchmark`, one seed). Three nodes, 10 clients, Poisson arrivals, 3,000 batches a row. Every link, also a client's, has the round trip of the first column.

| Round trip | Batches | ReadIndex: p50; p99 in ms; frames per lookup | Three hops |
|---|---|---|---|
| 0.1 ms | 200/s of 1 key | 0.21; 0.29; 3.9 | 0.16; 0.22; 5.1 |
| 0.1 ms | 15,000/s of 1 | 0.44; 0.73; 2.8 | 0.16; 0.22; 5.0 |
| 0.1 ms | 6,000/s of 20 | 0.45; 0.73; 0.40 | 0.16; 0.23; 0.74 |
| 1 ms | 200/s of 1 | 2.01; 2.09; 3.9 | 1.51; 1.57; 5.1 |
| 1 ms | 15,000/s of 1 | 2.34; 3.01; 2.6 | 1.51; 1.58; 5.0 |
| 1 ms | 6,000/s of 20 | 2.34; 2.99; 0.38 | 1.52; 1.58; 0.74 |

Under load, ReadIndex also waits for its next round, so three hops save more than one hop. Frames overstate the cost: a nonce shares its lookup's packet, and a request shares that of the follower's own lookups.

**The main job,** on a noisy VM with tmpfs: 2 million keys, 15 s after a warm-up, all checkers and no violation. These runs are few. Three more are omitted, since the host stole 2.1 to 7.5% of their time.

| Workload | Proof | Stolen | Lookup p50; p99; p99.9, ms | Network threads, µs per write | All threads (of which the compiler) | Packets per write |
|---|---|---|---|---|---|---|
| `memory`, 300,000 writes/s | ReadIndex | 0.09% | 0.65; 1.5; 3.5 | 5.0 | 25.4 (3.8) | 0.30 |
| | ReadIndex | 0.41% | 0.64; 8.9; 30 | 5.1 | 30.5 (5.9) | 0.30 |
| | Three hops | 0.16% | 0.39; 1.8; 4.9 | 4.4 | 28.7 (6.1) | 0.30 |
| `fleet-node` | ReadIndex | 0.48% | 0.72; 2.9; 5.3 | 28.0 | 76 (8.0) | 2.07 |
| | Three hops | 1.41% | 0.56; 4.4; 8.1 | 29.8 | 98 (13.4) | 2.34 |

The median falls by 40% and 23%. **These runs show no better tail,** and small frames cost 13% more packets. The last row's total is unexplained; only 1.8 µs of its excess is on the threads that changed.

**Three processes on a busy machine** (three shared cores, load average 35 to 85), alternating runs of 10 s with 100 writes/s and no checkers. The tails are the machine's.
The delay of 0.5 ms each way came from a throwaway TCP proxy in front of each node. Packets are the TCP data segments on the nodes' ports, including heartbeats.

| Network | Lookups | Proof | p50, ms | p99, ms | Network threads, cores | Packets per lookup |
|---|---|---|---|---|---|---|
| Loopback | 1,000/s of 1 | ReadIndex | 0.64, 0.68, 0.86 | 10, 11, 11 | 0.19, 0.17, 0.20 | |
| | | Three hops | **0.74, 0.76, 0.90** | 9, 9, 10 | 0.19, 0.19, 0.21 | |
| | 10,000/s of 1 | ReadIndex | 0.85, 1.08 | 21, 17 | 0.63, 0.57 | 2.8, 2.2 |
| | | Three hops | 0.60, 1.18 | 17, 35 | 0.60, 0.51 | 3.6, 3.0 |
| | 60,000/s in 20s | ReadIndex | 1.50, 2.18 | 29, 57 | 0.61, 0.51 | 0.35, 0.37 |
| | | Three hops | 0.58, 0.64 | 14, 27 | 0.51, 0.54 | 0.40, 0.39 |
| 1 ms | 500/s of 1 | ReadIndex | 4.0, 3.6, 4.1 | 20, 22, 21 | 0.14, 0.15, 0.14 | 5.6, 5.8, 5.7 |
| | | Three hops | 2.4, 2.3, 2.9 | 9, 10, 14 | 0.13, 0.12, 0.12 | 5.4, 5.8, 5.7 |
| | 20,000/s in 20s | ReadIndex | 11, 4.6, 22 | 89, 39, 254 | 0.26, 0.30, 0.22 | 0.31, 0.46, 0.17 |
| | | Three hops | 4.5, 3.1, 9.3 | 40, 20, 87 | 0.27, 0.31, 0.21 | 0.41, 0.43, 0.32 |

The first pair was slower with three hops, on a JVM that was still compiling. No cluster of many machines has run it.

## Choice

Three hops are the default: the median falls wherever a hop costs time, for about the same CPU time on the network threads. ReadIndex stays selectable, because many single lookups need a quarter fewer packets with it.

## Checks

All of seeds 50,001,000 to 50,005,999 passed with the first version, and 50,010,000 to 50,012,999 with the final one. They add clients that only look up keys, pause single shards, and lose, delay and repeat the terms.
`bin/check-promises local` on three nodes, through every kind of fault that fits them, found no violation in 857,000 lookups, of which 438,000 came from a Java client with three hops.

Each mutation returns a stale row in a test of `ThreeHopScenarioTest`:

| Mutation | Test | Failed of 200 random seeds |
|---|---|---|
| The term is not compared | `followerInLaterTermDoesNotConfirm` | 7 |
| The client reuses its nonce, and the server allows that | `termsOfEarlierLookupsDoNotConfirm` | 1 |
| The nonce of terms that follow their lookup is not compared | The same | 0 |
| A non-voter counts | `learnerDoesNotConfirm` | 0 |

## Wrong guesses

- Unpaced terms were expected to cost the network threads much more than paced rounds. They did not, since a busy thread batches them by itself. Pacing them at 0.5 ms saved about a seventh of the packets of batches and none of single lookups, and lost the gain: p50 was 1.4 and 1.1 ms at 60,000/s.
- The first test of a non-voter passed under its mutation. Its learner was still recovering, and so confirmed nothing.
- Random seeds were expected to find every mutation. Two need a stale leader and a second rare event at once, and only the scripted tests found them.

## The lease, which came first and was removed

The usual lease makes followers refuse to vote for a while. Here that would have touched pre-votes after a connection
reset, handovers and restarts. Instead the successor waits: a round that began at time t proves that no successor had
been elected by t, the lease lasts 200 ms from t, and a new leader serves 250 ms after its election. Votes are unchanged,
and nothing is stored. The price is the `honor` step when the setting changes in a running cluster.

Simulated, so without CPU cost; 3,000 lookups per row, one seed (`LeaseBenchmark`).

| Round trip | Proof | Lookup p50 | p99 | First write after the leader is killed |
|---|---|---|---|---|
| 0.2 ms | ReadIndex | 0.38 ms | 0.52 ms | 6 ms |
| 0.2 ms | Lease | 0.21 ms | 0.31 ms | 289 ms |
| 2 ms | ReadIndex | 3.7 ms | 5.2 ms | 21 ms |
| 2 ms | Lease | 2.0 ms | 3.0 ms | 321 ms |

On three VMs of 4 cores, whose own round trip is 1.7 ms (p99 6.2 ms), at 2,500 writes/s and 500 lookups/s of the reference workload. An experimental build
switched the read path in the running cluster, so each pair is two consecutive windows of 10 s:

| Pair | ReadIndex: lookup p50; p99 | Lease |
|---|---|---|
| 1 | 4.4; 9.5 ms | 2.1; 6.0 ms |
| 2 | 3.3; 10.4 ms | 2.4; 9.8 ms |
| 3 | 3.8; 8.6 ms | 2.6; 9.2 ms |

A further window of the lease had 2.7; 18 ms. The lease saves about one round trip in the median, and at this load the tail is the machines'. At the fleet's load per node,
where the round trip is 6 ms, it took the median from 17 to 7 ms, and the p99 from 46 and 47 ms to 39 and 36 ms. One more window of each was disturbed: 70 and 89 ms.

ReadIndex was chosen over it. A suspended VM's monotonic clock can stop, and its leader would then return stale rows,
which is an oversell. The lease also adds 250 ms to every failover and to every graceful handover. It was kept behind
`lease=use`, and later [removed](bugs/lease-with-stopped-clock.md).
