# Requests to a throttled blob store

## Problem

Under a limit of 100 reads a second, a node sent 26,000 HEAD requests in 42 s, and every reader failed. With `SlowDown` on half of all requests, scans failed and commits stopped.

Five layers repeated a request, each unaware of the others:

| Layer | What it got wrong |
|---|---|
| The AWS SDK | A few attempts, and a token bucket that stops all retries when many fail. Throttling then looks like an outage. |
| Iceberg's `S3FileIO` | Three more attempts for a stream. Its source also shows that a failed deletion loses its cause, and that a missing object is `NotFoundException` only for whole reads. |
| `RequestHedger` | Tried every other endpoint after a 503. |
| `MarkerTracker` | Sized its probe by the time since its last success, up to 47 requests, and each plan probed alone. So failures widened it. |
| The client | Three attempts without jitter on 256 threads, and then a new plan, which probed again. |

None lowered its rate. S3 limits rates (3,500 writes and 5,500 reads a second per partitioned prefix), and its documentation says to raise them gradually.

## Options

| Option | Assessment |
|---|---|
| The SDK's adaptive retries | Not built. Clients have no SDK, and need the same rule. |
| A window of requests in flight, halved on a refusal | Not built. At a window of one, a stalled connection or an upload of 10 MiB blocks the node. |
| A rate per process: a fifth lower per refusal, higher by a weight per answer | Built, as `RequestPacer`, the only layer that repeats a request. The SDK's retries are off, and `S3ObjectIO` replaces `S3FileIO`. |

The rate settles at 5 × weight × (1 − p) / p for a refused fraction p. A process cannot tell random refusals from a limit that 40 processes share, so one rule must serve both:
a gentler one wastes more requests of many readers, a stricter one crawls under random refusals. A node has the weight 8, so that it still commits beside 40 readers.
A repetition keeps its position in the queue, because a reader waits for its oldest request.

Concurrent plans now share one search for the newest marker, which starts with probes at doubling distances: 11 requests after 30 idle minutes instead of 47.
A plan whose caller has timed out is refused before its first request.

## Measurements

`ThrottledStoreBenchmark`, one run each on a busy machine, with 20 ms per request. Every reader checks each change against the acknowledged writes.

| Case | Result |
|---|---|
| Four readers of 600 buckets, at 100 reads a second | All finish in 11 s; their 930 answered requests need 8.3 s. The store refuses 151 more, and the node sends 85 HEAD requests. |
| 40 readers of 1.2 million changes, compacted 24 times as in a day, beside writes; 100 requests a second for readers and three nodes together | All finish in 92 s, in which the store answers 9,184 requests, its limit. It refuses 9,273 more. History lags by at most 16 s, with a tiering interval of 1 s. A later run took 110 s, with a lag of 19 s. |
| Half of all requests refused at random | Nothing fails, and history lags by under 60 s. But it is slow: scans of 48,000 rows take 16 to 20 s and streams 40 to 49 s, at a client's 5 requests a second. |

The first run with 40 readers exhausted the benchmark's own heap of 3 GiB, since each holds about 100 MB.

## A repair during an outage

`workloads/repair-in-blob-outage.yaml` repairs one node and wipes another while the store is down, with the checkers on. In its first run **the wiped node exited at its start,** because a node without data tried to create the blob directory.
Only a node without a `cluster.id` does that now. In the second run all indexes came from peers, no request failed, and the comparison found no violation. History caught up about 20 s after the store returned.
The fix broke `cluster start`, whose new nodes already have that id; the launcher now creates the directory.

## Denied access, and versions

A client took status 400, 403 and 404 alike for a missing file, so a wrong bucket policy asked for repairs and made scans avoid intact bases. Only 404 means that now.

In a versioned bucket a deletion only adds a delete marker, so a purge freed nothing. It now lists and deletes the versions, and the delete markers afterwards: removing a marker
first would bring the version below it back. Collection leaves versions to a lifecycle rule, since an operator may keep them as protection. The node learns of versioning from
the `DeleteMarker` field of a deletion's response, which needs no permission.

## Details in release 0.4.0

### Throttling and errors

Each node and each client sends its requests at any rate until the store answers with status 503 or 429. Each such answer then lowers that process's rate by a fifth, down to one request per second, and each
other answer raises it. A throttled request is sent again within that rate, oldest first, so reads and commits slow down and do not fail. A node gets the share of eight clients.

| Answer | Sent again | Fails |
|---|---|---|
| 503, 429 | At the lower rate | After 30 s of throttling |
| Another 5xx, a timeout or a broken connection | Twice. Beyond 100 repetitions, each must be earned by an answered request. | With the last error |
| 401, 403 | No, but a client first requests new URLs, until its request timeout | With `the blob store denied access`. No repair starts. |

The metric [`blob_requests_total`](../docs/operations/cluster.md) counts a node's requests by operation and outcome.
