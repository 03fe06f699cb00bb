# Checking the promises at a million writes a second

## Problem

A ten-minute run has up to 700 million writes and 28 billion delivered changes. A recorded history for
an offline checker would take tens of gigabytes, and its writing would compete with the servers' disk.
The check also has to work when clients and readers are in different processes.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Record every operation, check afterwards | 32 B a write is 22 GB, on a disk that the run already fills. |
| Join acknowledgments with the stream in a ring of recent offsets | It skips writes whenever the verifier lags, which is during faults. It also needs a reader while `write-only` runs. |
| A bitmap of acknowledged offsets | Exact, but it grows by 125 kB a second in every process. |
| Sums of digests per window of offsets | Chosen. |

Sums commute, so they merge across threads and processes and do not depend on lag. The window size is
derived from the run's length, which keeps about 65,000 windows. Their weakness is a write of unknown
outcome, which makes a window's sums differ. That window is read again, and a subset search looks for
unknown writes that explain the difference exactly. Only deletes make it a search: every other change
carries its write id.

Lookups cannot use sums, since they see an arbitrary subset of versions. They use the ring, and the
report counts what fell out of it.

The write id column holds the operation's index and its scheduled send time. So a reader measures
delivery latency, and the verifier recomputes an update, without any state shared with the writer.

## Evidence that the checks can fail

`CoordinatorTest` plants 20 defects, one at a time, in an in-memory store (lost, duplicated and
reordered writes, stale and invented lookups, gaps, wrong images, wrong history rows, ignored
conditions). Each is reported under the expected promise, and the store without a defect passes, also
when one write in 25 has an unknown outcome.

## The generator's own cost

The first profile of the reference workload showed about 30 µs of generator CPU per write, which would
fill 20 cores at 600,000 writes/s. Live readers took 45%, cold readers 23%, and the request path with the
clients' event loops 22%. The guess had been that flyweight rows would be cheap enough; but each cell
went through three layers with unpredictable branches. Readers other than the verifier now decode and
digest a block one column at a time.

| CPU of the reader's thread per change, three alternating runs | By row | By column |
|---|---|---|
| 4 columns | 264, 273, 267 ns | 119, 125, 126 ns |
| 12 columns | 843, 744, 653 ns | 425, 386, 367 ns |

The machine had a load average near 70, so only the ratio is reliable. A cold reader then cost about 2 µs per
change over all of its threads, mostly to turn Parquet columns into rows. `load-generator.md` has the later
changes.

## Wrong guesses

- The generator first ran on G1. Its pauses were 7 to 43 ms every two to three seconds at 75,000
  writes/s, and counted as server latency against a 3 ms limit. It moved to ZGC, and then to
  Shenandoah (`load-generator.md`).
- Dispatch lag at first included batches that had waited for room among the requests in flight, so a
  stalled server was reported as a saturated generator. Only batches that were free to go count now.

## Details in release 0.4.0

### Checks

| Promise | Check |
|---|---|
| P1, P5 | Clients and stream each sum a digest of (offset, key, written values) per window of offsets. The sums must be equal, apart from at most one change per write of unknown outcome. |
| P1 | After the load, every replica of a bucket reaches its end offset, and their indexes have the same digest (`compared_replica_count`). |
| P2 | A lookup returns a version no older than any that its process knew when it was sent, and the row that the stream has at that version. An absent result needs a delete at or after the known version. |
| P3 | Offsets are contiguous for every reader. Each before-image is the key's prior after-image. All readers, hot or cold, get the same digest per window and projection. |
| P4 | Each history query, and a final scan of all columns, equals aggregates kept from the stream at the same offsets. |
| P6 | A write gets an offset above every known version of its key. Each update is its operation applied to its before-image. A failed condition needs a version at which it was false. |

Every write of a transaction is checked in these ways, so an acknowledged one is whole and a failed one has no effect. Whether one with an unknown outcome is whole is left to the [promise check](../docs/reference/testing.md#the-promise-check).

Memory is 24 bytes per key plus about 130 MB, whatever the number of writes. Above
`max_tracked_keys`, the per-key checks cover every second, fourth, … key. Real-time order is checked
within each process, not between processes. Absent results and failed conditions carry no version, so
a matching change up to a second after the reply also explains them. A workload without a live reader of
all columns gets an extra one if it has lookups or queries; otherwise the stream is verified after the load.

### Several machines

```sh
bin/lodestar bench workloads/fleet.yaml --server 10.0.0.11:7400 --server-cores 240 \
  --processes 64 --listen 10.0.0.5:7399 --report report.json   # on one machine
bin/lodestar bench --join 10.0.0.5:7399                        # on each of 63 others
```

[Scripts](../docs/reference/fleet-benchmark.md) start the servers, a blob store and these processes, and summarize the run.

Readers are assigned to the processes in turn. By default, clients run only in processes that have a live
reader of all columns (8 in the reference workload), because that reader verifies their results.
A fleet's stream is too much for one machine, so `fleet.yaml` uses these fields:

| Field | Effect | What is still checked |
|---|---|---|
| `checks.verifiers: N` | One verifier is split by bucket among N processes, and clients run in all processes. With more processes than clients, those with a reader of history get none first. | Every write and change (P1, P3, P5). Lookups and the real-time order of writes only where client and bucket meet in one process: one request in `--processes`. |
| `checks.max_scanned_buckets: N` | Each verifier's history queries and final scan, and the comparison of replicas, cover N random buckets. | P4 and the followers' indexes on that sample. The queries are that much lighter. |
| `readers[].parts: N` | Each live reader of the group is split by bucket among N processes. | Everything. |

Choose N to divide the node count. Each part then reads from its own nodes, as long as leaders are where a new table put them.

The first process saves each other one's checker state once per interval. If one is lost after the preload, or silent for a minute, the run continues without its load and readers.
What it wrote or verified after that checkpoint counts as unchecked, so the exit code is 3.

Histograms and checker state are merged. Clocks are aligned once, to within half a round trip.
The `--listen` port has no authentication; use it on a trusted network.
