# Current rows and point-in-time joins in outside engines

## Problem

PyIceberg runs no views, so its only table of rows was `NAME_snapshot`, the bases. In a trial that had 0 of 194,107 rows. A point-in-time join on the changelog
gave a wrong total, because the changes of one log entry share a timestamp.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Write bases as often as the changelog | Rewrites the table every 30 s |
| Iceberg delete files | A position delete names a file, which compaction replaces. Equality deletes add a file and work to every tiering round. |
| A view, and a package that evaluates its properties (bbfaa196) | No cost to writers, and as fresh as the changelog. Python users must install it. |

`NAME_snapshot` is now refused, since it looked like the current table.

For joins, a recipe with a tie-break on `_offset` would still return deleted rows and omit those whose changes have expired. `NAME_versions` (b8f68580) and the view
`NAME@START..END` start from the rows as of `START`, and give each version an interval.

## Evidence

`IcebergReadersIT` compares Spark and PyIceberg on S3 with scans, before and after bases, compaction, a new column and expiry. `PointInTimeJoinIT` and
`IcebergPackageIT` compare each event's joined row with a scan as of its time.
