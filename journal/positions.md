# Positions carry their table and epochs

## Problem

A saved position was a map of offsets. After a table was re-created or restored, or a bucket started an epoch, the same
offsets named other changes, and a resumed reader skipped changes without an error.

## The type

`TablePosition` is a `SortedMap<Integer, Long>`, so a program that passes `getPositions()` to `AtOffsets` or `commitOffsets`
compiles as before and is now verified. A separate type would have broken all of them. The price is that a copy into another map drops the
table and epochs. In the text form they are list elements of their own, so that replacing one `BUCKET:OFFSET` keeps them, and
4,000 buckets cost about 50 more bytes in all.

## Where the starts of epochs are kept

| Option | Result |
|---|---|
| Only the current epoch, in the bucket (as before) | Every position that is two epochs old must fail, also one far below both starts. |
| A list in the bucket's log state | An epoch starts because that log may have lost entries, so the list can have gaps. |
| A list in the controller | Lost in the same incidents, and cold reads must work without the controller. |
| A list in history's head, published before the epoch starts (chosen) | Complete, and consistent with the files of each plan. A recovery waits for one more commit. |

The first guess was that the leader's `SERVING` event covers the cold path too. It does not: a deposed leader keeps learning
the tiered offset, and can send a reader of the old epoch into the files of the new one. Scans of tiered offsets ask no leader at all.

Asking the leaders for the epochs of plain offsets whenever a stream opens was built and removed. It delays opening during an outage, and
in `GroupCatchUpTest` the staggered starts raised the changes sent from under 115% to 126% of those needed. A stream learns them when it is served.

Epoch numbers were assumed to be unique, and were not: a replica that was down throughout epoch 1, and later became the sole survivor, started
epoch 1 again, and a position of the first passed for one of the second. A leader that cannot prove its log complete now takes at least the count of lost nodes.

Iceberg's `lodestar.end-offsets` needs no epoch, because no epoch starts below a published offset.
