# Row expiry

## Problem

Reservations needed a sweeper that scanned the whole table. A TTL must never delete a row early, whatever the wall clocks do, and must be at most a minute plus 1% late. Its work must not follow the table's size, and a table without one must pay nothing.

## Proving a row's age

| Option | Verdict |
|---|---|
| A timestamp in each index row | 8 bytes in every row, a new index format, a scan to find them, and a wrong clock deletes rows |
| The changes' timestamps | They exist for old rows too, but a majority of clocks can be wrong |
| Samples of offsets with the controller's age, stored in history | Expiry stops without a controller or a blob store, and is late by history's lag. A deposed controller can report an age up to 10 s too high. |
| Samples with the bucket's own age, in its log (chosen) | The proof and the deletes are in one log, so a deposed leader can do no harm. An idle bucket with unexpired rows logs an entry now and then. |

A follower notes when it applied an age, and continues from there if it is elected, so a failover loses no time. Samples are taken every 15 s plus 0.25% of the TTL, so a bucket has at most about 400.

Only tables with a TTL take samples. For all tables, 1% precision over 18 months would have needed about 1,300 samples in each of up to 500,000 buckets. So a first TTL counts from when it is set.

## Decisions

- **The TTL is a schema change.** As a plain option, a leader that was cut off from the controller would go on deleting by a TTL that had been raised. It also tells each Parquet file whether it has the column `_expired`, so other tables' files and the format's version stay as they are.
- **The leader checks the version, not the candidate.** Keys come from the hot log, a base or a changelog file. A row is deleted if its current version is below the expired offset, so an update between the read and the delete, or a history that differs from the log, cannot make an expiry early.
- **A row that a transaction holds is skipped and retried.** It keeps the logged cursor back, but no other row. Waiting like a plain write would have stopped the bucket's expiry behind a coordinator that is down.
- **Each bucket paces itself.** A fixed rate per node is either below the write rate, and falls behind for good, or lets 60 nodes delete millions of rows a second at once. The rate at which a range was written is one that the cluster has sustained.
  It is the rate of the oldest pending sample: later samples count the expiry's own deletes, and their maximum would grow exponentially during a long backlog.
- **A new epoch restarts the cursor,** since a snapshot's modules can be ahead of a log whose end was lost.

## Measurement

`TableChangeBenchmark` sets a first TTL on 3,000,000 rows in 48 buckets, counts the expiries in a live stream, and scans the table. Another table takes 2,000 writes a second.
Three nodes and the client shared six cores with other work, at a load average of 40 to 170, so these single runs show an order of magnitude.

| Keys from | `ttl-rate` | Rows a second | Other writes' p99: before; during; after |
|---|---|---|---|
| The hot log | Default | 133,000 | 23; 86; 18 ms |
| History (`wal.retained-size=0`) | Default | 130,000 | 13; 41; 84 ms |
| The hot log | 5,000,000 | 317,000 | 24; 149; 17 ms |

Above the idle level, the three replicas together took 6 to 8 µs of CPU time for each row, tiering and the stream included. Expiry was not measured beside the main job.

## What failed

- The first version went on deleting into a full WAL, whose limit only the clients' requests checked. `TtlResourceScenarioTest` showed it.
- Of 120 seeds of `TtlSimulationTest`, one failed, in the test's own audit call: it made a single attempt on a connection from before a power loss.
- Without the check of the version, both default seeds of that test fail, and without the check for held rows, three scenarios do. But the scenario of a declared loss passed without the epoch's removal of samples, because its survivor had none for the lost offsets. `AgeLogTest` covers that.

## What remains

- A table's samples take up to 16 KB in each replica, and its steps up to about 25 MB in each shard. Neither is part of the memory budget.
- A backlog's rate is divided evenly among the buckets, so a much larger bucket finishes last.
