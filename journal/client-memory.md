# Memory under many large requests

## Problem

Every queue had a limit, so a node was assumed to be safe under a small heap. It was not: 100 clients that each sent one 4 MB batch
ended a node with a 384 MiB heap by `OutOfMemoryError` within seconds (`SmallHeapIT`).

## Steps, each on top of the previous

| Change | Result |
|---|---|
| One budget for the partly received frames of all clients (1/16 of the heap), and one for their unsent responses | Still out of memory |
| A shard's budget for accepted writes follows the heap (6 MiB here), instead of a fixed 48 MiB | Still out of memory |
| A bucket's reusable readers drop their arrays when its queue is empty | Passes in 5.6 s |

The first two were guesses from reading the code. A heap dump then showed 79 MiB of finished frames that flyweights still referred
to, a few per bucket. That retention grows with the bucket count and needs no large rows, since a frame spans buckets.
The first two changes stay, because without them the bound is the number of clients times 4 MiB; whether this test needs each of them
was not tried.

The test uses 512 MiB, to leave it a margin.

## Trade-off

A large frame may wait for the budget, and a client that stalls within one is disconnected after 5 s if the budget is used up. Connections
between nodes are exempt, so clients cannot delay replication this way.
