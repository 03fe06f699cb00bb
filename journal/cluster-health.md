# Cluster health

## Problem

The status page said "Healthy" while a blob outage had filled every WAL, and for 21 s after its own node hung. It derived the health in
JavaScript from leaders and live nodes alone; `node list` and the alerts each had other rules. History lag read 14 s when it was 135 s,
because only leaders were sampled. New replicas count as recovering, so `table create` advised `node remove --lost`.

## Options

Only the last was built, so there are no comparative numbers.

| Option | Assessment |
|---|---|
| Probe writes and lookups | Every applied write is a change that readers see, and a probe table shares no bucket with the users' tables. |
| Ask every node for each status | The page does that for rates. For `node list` and every scrape it would cost a call per node, and wait for the slowest. |
| Put faults into the heartbeat | Chosen. `ServiceReport` is empty on a healthy node and needs no disk read, and `StatusBuilder` already has all reports, also without a controller. |

## Decisions

- Exact lags are not in the heartbeat, whose size would then grow with the tables. It has only those above the limit.
- A bucket is `STARTING` only in phase `NEW`, with all replicas live, and for 30 s, so one that never elects a leader still raises an alarm.
- `--lost` is not advised for a group without a survivor, where it cannot help, nor for live nodes until they have been blocked for 10 s.
- The page keeps its request timeout of 20 s, since a status without a controller takes seconds. A separate timer withdraws the health after 3 s.
- The row count is the index's entry count, labelled as an upper bound. An exact one needs a counter in the stored bucket state, and a scan to initialize it.

## A blob outage without writes

The first version relied on history lag, so an idle cluster stayed "Healthy" while every cold read failed. The controller's leader already writes a test
object once per tiering interval, but that misses one node with a wrong mount, and the interval can be an hour. Each node now reads the store's identity every
10 s: one request, and no fsync on a disk that a directory store may share with the WAL.

## Limits

A blob store that refuses only writes shows once there are changes to tier. A restart resets the heartbeat's lag until a scrape or the page has read the oldest change's timestamp.
