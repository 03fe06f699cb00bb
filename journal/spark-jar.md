# A jar for Spark

## Problem

Iceberg's session extension expands a view without reading the reader's options, so `timestampAsOf` on `NAME` returned the current rows: 2,516 instead of 547 for a new user.
The Python package wrapped two methods of PySpark and searched the SQL with Spark's lexer. That missed computed SQL and every interface but PySpark. Three more bugs needed code in Spark's JVM:
[unverified metadata](bugs/python-skips-checksums.md), [`Trigger.AvailableNow`](bugs/spark-available-now-fails-after-64-commits.md) and [old checkpoints](bugs/spark-old-checkpoint-resumes-on-other-table.md).

## Time travel

| Option | Assessment |
|---|---|
| A rule that renames an unresolved `NAME` to `NAME@TIME` before Iceberg's rule sees it | Not built. It depends on the order of the extensions, and a rule in an earlier batch misses `IDENTIFIER(...)` and parameters. It would also repeat Spark's parsing of times. |
| A table whose scan runs the view's SQL | Not built. Rows would pass through an RDD, and Spark would lose statistics and most pushdown. |
| **A catalog that presents views as tables, and a rule that replaces such a table by its SQL** | Spark itself finds every spelling, and passes the time to `loadTable`. The plan is the same as before. |

The catalog hides its views from `loadView`. Otherwise Iceberg's rule, which runs later in the same pass, takes a name that `IDENTIFIER(...)` has just produced, and drops its options again.
The rule is loaded as a service, so a user sets only the catalog's class and URI.

The SQL of every view is wrapped in a filter that calls an unknown function, whose name is the error message. The jar removes that filter, and any other catalog fails on it.
`NAME@tiered` and `NAME@TIME` have it too, since their options were dropped as well.

## Checksums

A `FileIO` returns the bytes of a footer or a column chunk only after verifying their CRC-32, which covers page headers and the pages of old releases. It buffers one chunk, of at most about 8 MiB.
A filter on a dictionary therefore reads its whole chunk. Manifests from before 0.3.0 have no checksum, so no reader can verify them.

On 3 million rows in local files, a query of three columns took 1.76–1.88 CPU seconds with the jar and 1.73–2.08 without, in six alternating rounds on a busy machine. S3 was not measured.

## Streams

A wrapper of Iceberg's stream does not delegate `prepareForTriggerAvailableNow`. It notes the current commit, and starts no batch beyond it. The last batch can hold later commits.
Cutting it would need an offset that Iceberg's planner has not returned. Such a run uses the synchronous planner, because the asynchronous one reports no data while its queue is empty.

A new checkpoint gets an empty file named after the table's UUID. One without that file is accepted if its snapshot ids identify a table, as all since 0.3.0 do. For older ids, the user states
that the table is the same. Putting the UUID into each offset was rejected: Spark compares offsets as text, and the initial offset is in a file that Iceberg writes.

## Remaining

Without the jar, the changelog is an ordinary Iceberg table with Iceberg's faults, which the manual lists. The catalog's requests carry nothing of a checkpoint, so it cannot refuse an old one.

## Evidence

`EngineResultsIT` runs 18 spellings of time travel, the refusals, damaged files and the streams on S3, beside Iceberg's own catalog. `VerifiedParquetStreamTest` reads the stored files of each
release, and flips a bit in every byte of one.
