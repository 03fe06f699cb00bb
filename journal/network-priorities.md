# One owner for the network

The controller that was chosen here has since been replaced by a [send window](send-window.md).

## Problem

Three mechanisms limited sending, and none knew what the network could carry.

| Mechanism | Fault |
|---|---|
| A [pacer](stream-catch-up.md) per reader, from the timing of its acknowledgments | It took a busy CPU for congestion, and then allowed 1.1 times the write rate: a lag of 7.7 s took 45 s to clear. |
| [Suspending streams](hot-buckets.md) | It needed packet loss, so a link that only queues never triggered it. |
| [Limits on socket writes](packet-rate.md) | They delayed lookups like any other frame. |

## Options

The first three were rejected on paper.

| Option | Objection |
|---|---|
| `SO_PRIORITY` or DSCP | It orders only the sender's own queue. A cloud's limit is enforced beyond it. |
| A window of unacknowledged blocks | It cannot go below one block of up to 1 MiB, and an acknowledgment's delay includes the reader's CPU and TCP's slow start. |
| A controller per connection | At 20 packets per interval, a connection cannot tell 1% loss from none. |
| **One controller per node, fed by `TCP_INFO`, acting through `SO_MAX_PACING_RATE`** | Chosen. It sees only the network, limits nothing until that is congested, and the kernel spaces the packets. Senders have no pacing code. |

Each class has one rate per connection. Congestion lowers that of the least urgent class that sends; its absence raises that of the most urgent.
The threshold of 50 ms is above the 40 ms that a delayed acknowledgment adds to TCP's round trip. So on a saturated link requests survive, but do not meet their limits.

Two rules keep readers from starving for another sender's congestion. Live streams yield only if commits are late too, and congestion that
outlasts a second at the lowest rate becomes the baseline.

The rebuild's `Throttle` stays as [an optional limit](index-transfer.md#who-owns-the-rate). Its transfers are the lowest class.

## Simulated

`NetworkPriorityTest`: one bucket with 0.5 MB/s of writes and 20 readers, so 1 MB/s of replication and 10 MB/s of streams. Single runs, in simulated time.

| Version | Link of 4.5 MB/s: worst write, after the first 3 s | Link of 16 MB/s: readers that are 10 s behind are current after (ideal: 20 s) |
|---|---|---|
| Rates from the bytes handed to the connection | 3.1 s | |
| From the bytes that TCP saw acknowledged; decreases of 25 or 50% | 0.22 s | Still 5 s behind after 30 s |
| Decreases of 15 or 40%, and none in the interval after one | 0.27 s | 25 s |
| Decreases that start at 15% and steepen (kept) | 0.36 s | 24 s |

The first version failed because a backlogged connection accepts nothing for seconds, which looked like a class that needs no limit. The third took too long to
find out that 3% of loss was not its own doing.

Further tuning gained nothing, and was not committed: a threshold of 40 ms that late commits halve, slower growth while commits are late, and three late commits in a row as the signal. Seeds 1 to 6:

| Version | Link of 4.5 MB/s: worst write in the first 10 s; in the next 20 s | Link of 16 MB/s: current after |
|---|---|---|
| Kept | 0.75 to 0.94 s; 0.19 to 0.22 s | 19 to 37 s |
| Tuned | 0.70 to 0.88 s; 0.19 to 0.21 s | 20 to 36 s |

The test's own seed later took 30 s, after an unrelated change. Once most readers were current, the last ones had the lowest rate and regained it over seconds, on an idle link. A class now grows by up to
a factor of two per interval while the total is below 85% of that at the last congestion. That seed takes 22 s. Of seeds 1 to 16, 13 take at most 26 s, and three take 30 s; in those the first decrease still leaves the link idle for 4 to 6 s.

## On a real kernel

[One run](earlier-runs.md#a-hot-bucket-on-3-nodes) of `9388ef5` behind a token bucket, without packet loss. Write p99 per 5 s alternated between 47 to 95 ms and 450 to 860 ms once it had settled, and the link
carried 1.0 GB where 1.6 GB would have fitted. The rate probably oscillates, because it grows until the queue is 50 ms long and then falls too far; it was not traced.

## The priorities of release 0.4.0

Each node keeps only as many bulk bytes in the network as its link has recently carried in a round trip and 2 ms. The rest waits in the node, where
requests overtake it, and leaves in a fixed order. Connections of one class take turns.

| Priority | Traffic | Sends |
|---|---|---|
| 1 | Requests, confirmations of leadership, new log entries, and old ones that a commit waits for | At once |
| 2 | Live streams | While the window has room; at once to a reader on the node's own machine |
| 3 | Readers that are behind | While no live stream waits |
| 4 | Repair: old entries for followers that are behind, and copies of indexes | While no reader waits. It also gets a 16th of the bulk bytes, and a follower gets at least the rate at which its log grows, so a repair always finishes. |

On a link that is too slow for all readers, those that fall behind first keep falling behind. A slow or unreachable receiver delays no other, and a waiting connection sends a few bytes every 200 ms. Snapshots, HTTP responses and uploads to the blob store are not limited.
The window needs `TCP_INFO` of Linux 4.6 on x86-64. Elsewhere, TCP alone divides the network.
