# Exact statistics and older states for outside engines

## Bounds

Base manifests had timestamp 0 and the base's range of offsets as bounds. That is valid for pruning, but Spark answers `min` and `max` from bounds, and returned 1970.
Exact bounds would need the footer of every stored base for the upgrade, and prune little, since a base spans a bucket's whole life. They are now absent. The first commit of a table
rewrites old manifests. Until then the catalog sets the metrics mode `counts`, for which Iceberg's Spark source skips that push-down.

## Older states

The documentation said to filter the changelog, which omits every row whose last change has expired.

| Option | Outcome |
|---|---|
| Join the changelog with `NAME_snapshot` | Wrong for any time before the newest base. |
| Undo changes backward from the current rows | The cost grows with the age, and it must decode the column mask in SQL. |
| A table of the earliest bases | Right, but without a retention it replays from offset 0. |
| Write manifests for each request | The catalog would write objects that no commit references. |
| One table of all bases, partitioned by end offset, and a view that selects one per bucket | Chosen. It costs one more manifest for each changed base page. |

The view compares offsets, not timestamps. History cannot tell an idle bucket from one with untiered changes, so a filter by time could silently omit
some. The catalog gets the offsets from the leaders, as a scan does, and refuses those that history does not cover. A view names its tables with the table's UUID, because engines
cache tables by name, and a re-created table repeats the commit sequences.
