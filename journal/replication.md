# Replication for many slow groups

## Problem

A shard has about 100 Raft groups, and each takes only a few hundred writes a second. Heartbeats,
timers, frames and fsyncs per group would cost more than the writes. Disks may also come back old
or empty, which plain Raft does not survive, and membership changes had not been modeled together
with the recovery rules.

## Structure

The core sends no heartbeats and has a timer only while it has something to wait for. The host
works in four steps that each serve all groups: process, flush, sync and tick. A group is in a
step's queue only while it has work there.

| Choice | Alternative | Why |
|---|---|---|
| Two connections per link | One, with priorities | Bytes already in a socket buffer cannot be overtaken, so a ReadIndex round would wait behind a catch-up. |
| Announcements end with their link | Incarnation numbers | A restart always breaks the link, and the reset is also what starts the pre-vote at once. |
| A token bucket paces flushes (1 ms, burst of 4) | A fixed delay | One write on an idle shard needs several flushes in a row, and none of them should wait. |
| Timeouts count ticks | Elapsed time | After its own pause a process would blame all of its peers before reading their frames. |
| The leader moves toward a declared placement | The controller issues each step | A step needs facts that only the leader has (caught up, reachable), and a move survives controller failover without state. |
| Proposals during a handover are held in memory | Refusing them | The bucket needs no third state between leading and not leading. |
| The commit index waits for the next entry or tick | Its own message | That would double the messages of a slow group. Followers serve no reads. |

The alternatives were reasoned about, not built.

Measured with `ReplicationBenchmark` (three one-shard hosts in one process, real sockets and fsyncs,
100 groups, 200 B entries, on a shared machine): at 100,000 entries/s, commit p50 2.5 ms and p99
6.7 ms, with 0.40 cores per event loop. In the simulator, 30 idle groups send 60 frames a second
between three nodes, and a killed leader is replaced within 20 ms.

## Recovery with membership changes

Working through membership changes gave three rules beyond "ask all voters":

1. **Ask the members of the newest committed configuration and of all later ones.** Asking only the
   newest configuration fails if it is an uncommitted removal: the removed voter may have been
   elected and have committed entries with the replica that then forgot them.
2. **Ask learners too.** With voters {A, B}, leader B can promote D and commit with D alone. If B is
   then wiped and asks only A, it misses everything. A does know D as a learner.
3. **Commit nothing below the latest configuration's entry.** Otherwise a new voter's
   acknowledgment counts while its own log still calls it a learner. It could then hold the only
   copy and be unable to campaign.

`RandomizedRaftTest` ran 220,000 schedules of these rules with no violation.

## What was wrong

The whole-cluster simulator found both; the model of the core alone could not, because it allowed
one lost disk at a time and declared no node lost.

- **Two lost disks went unnoticed.** Recovering replicas answer each other, so two wiped replicas
  and a stale third elected the third and reused offsets. A replica now stores whether it is *known*
  to have lost data (created empty, WAL damaged, witness contradicted), and a round does not complete
  while such replicas are a majority. Treating a reboot the same way would have made every
  cluster-wide power loss need an operator.
- **A survivor led alone next to the real group.** Its log had been cut back to a configuration
  whose other members had all been declared lost, so its round had nobody to ask. The same happens
  without damage to a replica that was partitioned while the group moved. A reduced quorum now
  counts only after a round that also asks the placement's voters.

The first version also handed over leadership when the WAL reached `wal.max-size`. Followers hold
the same entries, so leadership went round in circles; only a full disk hands over now.
