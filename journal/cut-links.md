# Single cut links

## Problem

Every partition in the tests cut a node off from all others, and every run checked history only after
the heal. With one link cut, the node keeps its buckets, since a majority still hears it, and then:

- Without the link to the controller's leader, it tiered nothing, got an added column only from a random
  peer, and reported the controller as leaderless, with advice to declare a serving node lost.
- Without the link to the blob store, it tiered nothing. If it led the controller, no node did.

## The link to the controller's leader

| Option | Outcome |
|---|---|
| The node hands over its buckets | Rejected. It still looks dead, so its replicas are replaced after `repair.delay`. It also cannot tell the cut from a controller outage, during which all nodes would hand over. |
| Relay through another node | Chosen. The relay keeps no state, and heartbeats, tiering and administration all take the route. |

Two things were wrong in the first version, and the new schedule showed both:

- A node switched to a relay after any refusal by the leader, although a direct ping had just succeeded. A relay
  is now tried only after a search that got no answer.
- Calls that were in progress on the cut link waited for their timeout of 10 s, which filled a small WAL. They now fail
  once another route works.

A relayed node counts as live, so the leader would have waited six hours for a maintenance task sent to it. It now pings the node of each running task.

## The link to the blob store

| Option | Outcome |
|---|---|
| The node hands over its buckets | Rejected. It moves load and stalls requests for a fault that they do not depend on, and the preferred leaders would take the buckets back. |
| Followers tier any bucket that is overdue | Rejected. After a common outage all three replicas would write the same backlog. And before a new epoch, a follower can have applied a tail that does not continue history. |
| The leader delegates an offset range to a follower | Chosen. Only a serving leader delegates, so the range is safe, and a follower refuses if its own test write fails. |

Only the controller's leader commits history, so that role does move, but only to a replica whose test write succeeds.
A common outage therefore causes no election. A bucket with one replica has no follower, and is not tiered during the cut.

## The test

`CutLinks` checks the lag, the time of a write after `add-column`, and every node's status while the link stays cut.
The limit on the write's time does not apply if a shard refused writes for overload meanwhile: in one of 120 seeds a WAL of 1 MiB
filled within a tiering interval, and a write waited 1.7 s for that.

Of the 40 seeds below 500 that cut links, none fails on commit `76b51a0`. With one part of the fix removed:

| Removed | Seeds that fail |
|---|---|
| The relay | 36 |
| Delegation | 20 |
| The controller's handover | 17 |

Three of 2,560 later seeds (12000670, 12010365 and 12029267 on `55e3ce0`) exceeded the lag limit. All had `tiering.size=4KiB`, rows of up to 3 kB and the highest
write rate, so each file held about three rows and cost two calls to the controller. That is about the throughput limit of tiering, and a cut node link can lower it.
The limit on the lag was 14.2 s. The three seeds reached 22.1, 15.8 and 15.9 s with their cuts, and 4.9, 0.4 and 17.2 s without. For a time these seeds used files of at least 32 KiB, until [the cause was fixed](bugs/small-files-exceed-lag.md).
