# Streams from the replica in the reader's rack

## Problem

Streams came only from leaders. With three racks, two thirds of their bytes crossed racks, which at 1.5M writes/s and 40 readers is 3.7 GB/s (computed), and one node carried all readers of a hot bucket.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Who picks the replica | The client, from the racks in its routing. It takes the first replica in its rack, so all readers of a rack agree. | A redirect by the leader costs a round trip to another rack for each bucket, and fails while the leader is down. |
| When a follower may serve | While it has a live leader, has applied what that had committed a second ago, and its log is known to continue history. Otherwise a reader would wait in silence, or read the changes of an outdated disk. | A lag in entries: 256 entries are hours of a quiet bucket. |
| A start offset beyond a follower's end | It waits for a second, and then sends the reader to the leader, which alone can refuse it. | Refusing at once fails every reader that comes from the leader, which is always ahead. |
| Who shares blocks | Readers of the same rack. | One encoding for all: a node's local readers need three times the buckets of the others, who would be sent blocks of which they need a third. The price is one encoding per rack and node. |
| Returning after a failure | Every 5 s, once the local node answers, by closing the remote subscription. | A frame that removes one bucket needs an acknowledgment, and a further state on both sides. |

A follower learns of a commit with the next entry or within 50 ms, and applies about every 40 ms, so deliveries are later than from the leader. That is why no rack is the default.

## Checks

In `RackLocalStreamTest`, a reader gets every block from its own rack within 200 ms of simulated time, uses the leaders while its replica is down, cut off or stalled, and returns. Four in seven simulator seeds
from 30,000,000 on give most clients a rack.
