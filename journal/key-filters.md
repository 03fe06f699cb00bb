# Finding a key in history

## Problem

One key's 28 changes took as long to query as all 13.7 million. A filter on the bucket key now selects buckets (5c578477), which divides the work by
the bucket count. Within a bucket, files are in offset order, so the bounds of a key column exclude no row group.

## Options

`KeyFilterBenchmark` (46dfdc00, removed in 210da8b0) has 1.5 million changes of the reference workload in one bucket, in 17 row groups. These are
the ranges of four rounds after the first, in thread CPU time on a shared machine.

| Step | CPU ns per change | Bytes read per change |
|---|---|---|
| Tiering: encode | 929–1,327 | |
| Tiering: also insert into a split-block Bloom filter of 10 bits per change | 14–32 more | |
| Compaction, which copies pages | 63–100 | 92.6 |
| Read the key columns | 16–24 | 8.0 |
| Read three columns | 40–58 | 14.7 |
| Read all columns | 236–378 | 92.6 |

| Option | Cost to writers | A query of one key reads |
|---|---|---|
| Nothing | None | Up to 92.6 B per change of its bucket |
| A Bloom filter per row group | About 2% of encoding. Compaction joins row groups, so it must decode the keys and build new filters: about half its cost again, by the sum of those steps. | 1.25 B, by the filter's size |
| Read the key columns first | None | 8.0 B |

## Choice

The key columns first (d4a9aa71). That removes up to 91% of the bytes where a filter would remove 99%, needs no new format, and works on the history
that exists. A filter would be cheap in tiering; its cost is in compaction. Outside engines gain nothing from this choice, and prune only by bucket.
