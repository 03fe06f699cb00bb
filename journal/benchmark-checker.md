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
