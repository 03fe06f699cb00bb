# No single wall clock is trusted

## Problem

Timestamps never decrease, so a leader whose clock was 30 days ahead for seconds froze its buckets' timestamps for 30 days. On three processes of
release 0.2.0, a scan as of a later time returned 207 of 240 rows, and a retention of 7 days deleted changes that were seconds old.

## Timestamps

| Option | Verdict |
|---|---|
| The median of a bucket's replicas, carried by their heartbeats | Does nothing for a table with one replica, and two wrong nodes of 60 can be a majority. |
| The controller's time | Writes must go on without a controller. |
| Every node polls every node | 1,000 connections per node. |
| Every node polls at most seven reference nodes | Chosen. A write pays two clock reads per entry, and nothing per row. |

A node keeps its own wall clock while that is near the majority's. Programs on a synchronized machine take the time between two writes, and expect more than the stated skew.

Without a majority a write must still proceed. Its own clock could freeze the bucket again, so it takes a lower bound, and the entry logs that times from there on are
unreliable. Marking the timestamp's low digits would need no format change, but the end of the range is an empty entry, which history does not hold.

Future timestamps are noticed only after the correction, and their changes may have happened at any time since the last past timestamp. The leader finds that one in its log or in
history. Clocks that are all *behind* look exactly the same, and a boot in 1970 would make all history unreadable by time for good. So the backward part of the range stays provisional,
and is dropped if the node sees the cluster time jump over the last timestamp.

## Epochs

A new epoch compared its log with history by timestamp, and leaders added their term to it to keep branches distinct. Tiering now carries the log's running checksum into the head,
so a timestamp only has to be a time.

## Expiry

A majority can be wrong too, and deletion cannot be undone. A node's monotonic clock ends with its process, so the controller logs an age, and a base records the age of its commit.
It must be the leader's current age, not the last logged one, which would make the base up to 10 s too old. Older bases have age 0, the upgrade.

## Simulation

`ClockFaults` shifts a minority or all of the clocks by 7 to 60 days among the other faults. Each part was reverted by itself:

| Reverted | Seeds | Failed |
|---|---|---|
| A node's own clock counts as verified | The first 80 that end in 48 to 55 | 31 |
| No time is refused | The same | 27 |
| Both | The same | 74 |
| Retention ignores the age | The same | 14 |
| The lag is the wall clock minus the timestamp | The same | 62 |
| An epoch compares no checksum | The first 300 that end in 90 to 93, which lose a majority with frozen timestamps | 7; none with it |

With nothing reverted, two of the first 800 clock seeds failed:

- 552 was the schedule's fault. It counted removed nodes, so its "minority" was three of five.
- 8248 was a wrong guess, that future timestamps need to be noticed only once. The clocks went from 47 days ahead to 21 and then to 0, and the refusal
  began at a timestamp that was 19 days ahead. Every step back now repeats the search.

The next 800 passed. A longer run found two more defects:

- 12006052 and 12009354 stopped a leader with "startMicros exceeds endMicros". The search for a regression's start returned a later timestamp when the requested time had
  expired and the oldest segment lacked the bucket. It now returns 0 for an expired time.
- 12013252 resolved a time to offset 0 instead of 6, with correct timestamps. A rebalance closed the replica during the search's WAL read. The empty result was interpreted as
  a compaction, so the client searched history, which had no change of that bucket yet. The replica now answers `NOT_LEADER` unless the log start has passed the read's offset.

## Real processes

Debian's `libfaketime` shifts one running node. Write `+30d` or `+0` to the file:

```sh
echo +0 > offset
LD_PRELOAD=/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1 FAKETIME_TIMESTAMP_FILE=$PWD/offset FAKETIME_CACHE_DURATION=1 \
  FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 bin/lodestar cluster start --dir D --node 2
```

With one node 30 days ahead, scans as of before, during and after the shift were exact, and its metric showed 2,592,000 s. With all three ahead for 20 s,
nothing expired. The table that release 0.2.0 had stamped in the future was refused after the upgrade.

## Details in release 0.4.0

### Cluster time

A change's timestamp is the *cluster time* at its leader, or its predecessor's timestamp if that is greater. Each node reads the wall clocks of the
*reference nodes* every second (every 5 ms per node above 200 nodes). Those are all storage nodes or, in a larger cluster, seven: the lowest ids of each rack in turn.

The time is *verified* when a majority of them answer within 400 ms and agree within 250 ms, and stays so on the monotonic clock for 20 minutes. A node
uses its own wall clock while that is within 250 ms of the result. If its own clock jumps ahead, as after a suspend, it needs a new majority.

### Unreliable times

Each bucket logs the times that its timestamps cannot resolve. A read at such a time fails with `FAILED_PRECONDITION` and names the range; offsets and other times still work.
A restored table inherits the ranges. A bucket keeps 16, and joins the closest beyond that.

| Cause | Timestamps | Refused |
|---|---|---|
| A leader writes without a verified time | A lower bound: at worst the predecessor's, or 1970 in an empty bucket | From that timestamp until the time is verified |
| A majority of clocks was ahead, or one leader's under release 0.2.0 | Stay at their future value until that time comes | From the last past timestamp until then |
| A majority of clocks is behind | Stand still | From the last right timestamp until the correction. A node that restarts for the correction cannot tell this from the previous case. |

To read a table by time again before its future timestamps have passed, import its rows into a new table.

`lodestar sql`, Spark with [its jar](../docs/guides/iceberg.md#spark) and the Python package also refuse to compare the column `_timestamp` with a constant in any bucket's range, and to read [versions](../docs/guides/point-in-time-joins.md) across one.
Functions of that column and joins on it use the stored values.

### Expiry

| What | Measured by |
|---|---|
| [Retention](../docs/operations/history.md#retention) | The cluster time and the cluster's age; both must have passed |
| [Rows with a TTL](../docs/guides/row-expiry.md) | The monotonic clocks of the bucket's replicas |
| Dropped tables | The cluster's age |
| Plans, file collection, sessions | One node's monotonic clock |
| [Idempotency keys](../docs/guides/idempotency.md#the-horizon) | The cluster time and the leader's monotonic clock, which must both agree |
| Certificates and tokens | Each node's wall clock. A node whose clock is outside their validity refuses them. |


The cluster's *age* is the monotonic time for which the controller has had a leader, less 0.1% for a fast oscillator. It is logged at least every 10 s, so an election or a restart
only delays expiry. Let NTP step a large error, because slewing changes the rate of the monotonic clock too.
