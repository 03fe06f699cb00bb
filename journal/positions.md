# Positions carry their table, epochs and terms

## Problem

A saved position was a map of offsets. After a table was re-created or restored, or a bucket started an epoch, the same
offsets named other changes, and a resumed reader skipped changes without an error.

## The type

`TablePosition` was first a `SortedMap<Integer, Long>`, so that programs which passed maps kept compiling. That was the wrong trade: any copy into another
map dropped the table and the epochs unnoticed. It is now a type of its own. In the text form, the table, the epochs and the terms are list elements of their own,
so that replacing one `BUCKET:OFFSET` keeps them.

## Terms

An epoch tells where the offsets start to differ only if the old log was a prefix of history. After older disks had run, the survivor bisected its log for the
first served change that history lacked. It had to guess which changes had been served, and was wrong in both directions
([accepted](bugs/restarted-survivor-accepts-diverged-position.md), [refused](bugs/paused-survivor-refuses-valid-position.md)). The reader knows what it saw, so the position now says it.

| What identifies the last change | Result, by reading |
|---|---|
| Its timestamp | Already in the log, in stream blocks and in Parquet, also for stored data, and so the first choice. But timestamps stand still while clocks are behind, and two logs from one backup then give the same offset the same one. Refusing unreliable ranges does not cover a frozen or replayed majority of clocks. |
| The log's running checksum | Exact, but history has it only at its end, and each range of a stream block would grow by 8 bytes. |
| Raft's term number | Copies of the same disks count through the same numbers. |
| A random term id, with all terms in history | Exact, but every head would hold every election of every bucket. |
| A random term id, with the last 64 in the bucket and the last 4 in history (chosen) | 5 bytes per term in the log, and one stream event per term. What is forgotten leads to a refusal, never to a wrong answer. |

A survivor that discards its log takes history's four terms. If its own list has the oldest of them, the two logs are equal up to there, and it keeps its earlier terms too.
Otherwise it keeps those of the changes that it had compared with history. So a valid position is refused only if the survivor has missed four terms, or the position is over 64 terms old and was not read from history.
Ids have 31 bits, so a diverged position passes with a probability of 2⁻³¹. They add up to about 100 bytes of JSON, by calculation, per bucket to a head, of which the 16 random ones do not compress.

Holes in the first design, and what closes them:

- A position may have no term: release 0.3.0 saved it, or an HTTP client edited an offset. The bucket records the last epoch that replaced its log, and refuses such a position only across that one.
- An edited offset with the old term would be refused after an ordinary election. The text stores each term with its offset, and the parser drops it if they differ.
- A replica that is behind the reader would report its own last term for the reader's offset. It sends terms only once it has reached that offset.
- A stream must not learn a term from an epoch that it has not verified, so the terms follow the event that names the epoch.
- A sole replica that runs on an older disk starts no epoch, so a scan compares the terms of tiered offsets too: with history's, or else with the leader's. Requiring that leader would make old data unreadable in an outage.
- HTTP clients were told to edit offsets, which drops the term. Resuming from the last position line and skipping by offset is no safer, because the skipped changes may be other ones. So the Python example compares them.

At first a position beyond an epoch's start was refused even with the right term. In a run of the promise check, that failed a follower and the named reader after a declared loss that had lost nothing:
the survivors had rebooted, and could not prove their logs complete. Equal terms prove the position by themselves, so such readers now continue.

## Bare offsets

Bare offsets may have been saved at any time, so they count as a position of the first table with that name, in epoch 0, without a term. The controller remembers the dropped names, and marks
a table that takes one again in its definition; asking it when a stream opens would have made hot streams depend on a controller majority. Refusing them after every new epoch was
not needed: below the start of epochs that kept the log, all epochs have the same changes.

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
