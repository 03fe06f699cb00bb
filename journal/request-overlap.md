# Overlapping a query's blob requests

## Problem

Queries were up to eight times slower on a store with a long request latency. A node probed for markers, searched frontiers and read indexes one request
at a time, once for every step of a query, and a client searched one bucket's timestamps per thread.

## Changes

All are in 43e7692b, and were measured only together.

- Markers are probed in parallel rounds, and the steps of one query share a head that is a few seconds old.
- The binary searches of all buckets became one wide search, of about two rounds. Base pages and indexes are prefetched.
- The timestamp columns of all buckets are fetched together.

## Measurements

`BlobLatencyBenchmark` at b57760b0 runs `lodestar sql` against a real node and S3 service, through a proxy that delays every request. From 50 to 300 ms, its
[five queries](component-benchmarks.md#queries-on-a-slow-blob-store) add 3.8 to 7.1 latencies for 25 to 784 requests.

Timings cannot be asserted on a shared machine, so `RequestDepthTest` counts rounds of requests instead, from an empty cache, and fails above 15.
Both tables are small. A query that reads many times its fetch budget waits for one more latency per budget.
