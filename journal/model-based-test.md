# A model-based test over random tables

## Problem

Release 0.2.0 passed 200,000 simulator seeds, and still returned null for the second key column of a fresh row. The tests varied
faults, but used a few schemas and one time zone, and often compared one reader of the product with another.

## Design

- **The model is a list of changes per bucket.** It uses no product class, and has its own cell encoding, bucket mapping and
  formats. It learns only the changes' timestamps, from a live stream that also names the interface of a wrong write.
  The docs did not state two rules, which were taken from the code: the order of values, and that a sum must be finite.
- **Real processes, not the simulator,** because DuckDB, Flink, Spark and HTTP do not run in it. A restart with other settings holds the
  data hot or forces it cold, and changes the servers' zone and locale. It takes about 2.5 s, so 48 seeds share a cluster.
  The tiered and hot offsets are asserted after each phase's reads.
- **A table is large in one dimension only:** columns, rows, value sizes or buckets. Twelve consecutive seeds cover all.
- **Each kind of Java read has its own client.** With a shared one, the first read refreshes the schema for all the others.
- **Each step has its own random generator,** so a new step changes no other, and a seed runs alone as it does in its group.
- Flink and Spark take a quarter of the seeds, and each of their steps runs in 10 to 25% of those seeds' phases. PyIceberg runs in half of all phases.

A group took 660 CPU seconds in a fresh JVM: 322 in the test, whose JIT compiler ran for 153 s, and 276 in the servers. The 12 seeds
of `bin/test` therefore run without the optimizing compiler. With Spark they took 107 s, on 32 cores with a load of about 50.

On 8 busy cores they took 97 s, and beside all other modules' tests five minutes. One run of 8 minutes had [lost its task manager](bugs/flink-collect-sink-stops-task-manager.md).
The readers were idle for about 17 s while they waited for Spark before Flink's steps, so those steps now follow each seed's others directly, except in the locale that Flink cannot use.

## With fixes reverted

At commit b4a15e7, the seeds that fail:

| Reverted fix | Of 0 to 47 | Of the 12 in `bin/test` | Found by |
|---|---|---|---|
| Projected key columns | 37 | 9 | Scans and streams in Java, the command line and HTTP; SQL; Flink |
| Added columns in `readColumn` and older handles | 45 | 11 | Java, HTTP and bucket-key lookups; Java streams |
| DuckDB's time zone | 19 | 4 | SQL; imports |

The first revert also breaks `readColumn`; those failures are not counted for it.

## The long run

| Commit | Seeds | Count | Failed |
|---|---|---|---|
| b4a15e7 | 0 to 863, 1008 to 1439, 2400 to 2639 | 1,536 | 539 and 556 (blank keys); 731, 802, 1337 and 2612 (PyIceberg's `!=`) |
| 389e500 | 4800 to 5183 | 384 | None |
| 9a74f2e | 9600 to 9791, and the six above | 198 | None |

## Findings

In the product, both fixed:

- **`import` skipped a CSV row with a blank key and no other value,** as an empty row, with exit code 0. Quotes now tell them apart, and
  CSV output quotes blank text.
- **`import` refused a Parquet file with a timestamp near the minimum** (4 of 24 seeds). The first guess was that DuckDB cannot
  represent those, and that the type's range must shrink. It reads them exactly; only `parquet_metadata` fails, when it formats statistics.

In other programs, which the test avoids:

| Program | Behavior | The test |
|---|---|---|
| Flink 2.3 | With Arabic digits as the default, jobs fail to parse Flink's own memory sizes. | Runs Flink with ASCII digits |
| Flink 2.3 | The conversion to `LocalDate` throws on extreme dates. | Collects `RowData` |
| DuckDB 1.5 | Parquet dictionaries merge -0.0 with 0.0. | Exported without them, as [`sql` now does](bugs/sql-casts-values.md) |
| PyIceberg 0.11 | `null != x` is true in a file that lacks the column. | Added `IS NOT NULL`, until [the package evaluated filters](bugs/python-row-filter-wrong-rows.md) |

The test injects no faults, reads only while storage is at rest, and uses a directory as the blob store.
