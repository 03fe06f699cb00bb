# One cycle for a shard's work

**Problem.** A shard coordinated eleven queues of replicas through three paced tasks, two timers and a round-robin scheduler, all joined by callbacks. Nobody could say in which order its work ran.
For example, the timer of a round started that round before the writes that the network thread had queued for it were admitted.

## The design

`ShardCycle` runs once per loop iteration: process events, apply and respond, admit, evaluate, send, sync, and apply the followers' entries. Events only queue a replica for a step.
`BatchingPolicy` alone says when the next round, frames and sync may start, and one timer covers all waits.

| Question | Choice | Alternative, and why not |
|---|---|---|
| How do long steps share the loop? | Each step with work gets one slice of 80 to 300 µs per cycle | Strict priority would starve followers on a saturated shard, whose entries would then leave the cache. |
| When do followers apply? | A share after each round, while the shard waits for its peers anyway | Their own timer of 4 ms woke the shard 250 times a second. |
| How often does a shard sync? | At most three times per pause between rounds, and once per millisecond | Once per millisecond alone. On a slow network, where a pause lasts up to 20 ms, every peer's frame then got a sync of its own. |
| Are frames paced apart from rounds? | Yes, to one per millisecond | I first assumed that rounds and syncs bound them. Proposals outside rounds then sent 41,000 frames where a test allows 1,380. |

## Gains

The cycle is mainly a simplification. Its first comparison ran on a VM with up to 18% stolen, and was discarded. [The later one](where-the-time-goes.md#each-change-of-the-shard-by-itself) has its gain by itself.

Parameters, in consecutive phases of 15 or 20 s of one run on 20 million keys. Equal settings differ by about 0.1 cores.

| Rate | Phase | Cores of the shards; of the WAL threads | Write p50, ms |
|---|---|---|---|
| 430,000/s | A round every 6 ms, three syncs (chosen) | 4.48, 4.57; 0.51, 0.53 | 8.5, 10.3 |
| | Every 7 ms, two syncs | 4.34; 0.43 | 12.3 |
| | The same, with each WAL's thread on its shard's core | 4.21; 0.41 | 10.9 |
| 420,000/s | Every 8 ms | 4.26; 0.43 | 12.7 |
| | The same, and followers apply every 80 ms instead of 40 | 4.17; 0.43 | 10.2 |

Longer rounds save about 0.7 µs per write, and cost 2 ms of a limit of 20. The write p99 binds before the CPU does, so the rounds stayed.

## What did not help

| Idea | Result |
|---|---|
| Reno instead of BBR, whose pacing sets timers | The network threads took 27.3 µs per write of `fleet-node` against 28.1, in one run each. Of a send, 60% is the receiver's side of the loopback, which includes waking it. |
| A plain epoll loop instead of Netty's | Not built. In that profile, 86% of the network thread is in the kernel's sends, receives and waits, and under 5% in Netty. |
