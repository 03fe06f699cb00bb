# Full disks

## Problem

A [soak](soak.md#the-third-soak-a-full-disk) filled its disks, and they stayed full: the WAL was cut only below the last index flush, and the flush
needed the WAL's space. A node on such a disk did not start either. The simulator had missed both, because its full disks were always freed from outside.

The first fix cut the tiered WAL without a flush. That is safe: a restart then finds an index behind its log, like a follower that has received a
snapshot, and fills it from a peer or from history. `indexBehindTheLogStartIsRebuiltExactly` checks this for one and for all replicas, with expired changes and with
the blob store down. The price is that all replicas may need history at once, so the cut now passes the flush only while a flush is failing.

It was not enough. A new schedule fills several disks under load, with restarts and blob outages, and frees nothing from outside. It failed 86 of 100 seeds.

## What was tried

Each row adds to those above it. The schedule's load and segment size changed along the way, so the counts compare only roughly.

| Change | Seeds that failed | What was left |
|---|---|---|
| None | 86 of 100 | 48 nodes did not start. Freeing a segment takes a WAL write, which failed too. |
| A reserve file, mostly released at the first failed write. Followers stop appending. | 36 of 100 | The index and the other WALs took the released space. 11 were a fault of the schedule. |
| Release only the length of the failed write, and repeat it at once | 19 of 60 | 12 were that fault of the schedule. Copies of live records used up the reserve. |
| No large copies on a full disk | 9 of 100 | One shard retained the space that another lacked, since each counted its own spare files. |
| Retention ends at a threshold that all shards share. Catch-up takes half of the reserve at most. | 19 of 200 | Bursts between two measurements. The simulated disk could exceed its capacity after a power loss. |
| Count the appends since the last measurement; a reserve of two segments; no load while two disks are full | 3 of 200 | The controller's reserve of 256 KiB was too small. |
| A reserve of at least 1 MiB | 2 of 600 | The limit below |

## Real processes

Three servers with two shards each ran on one VM of 7 cores, on ext4 volumes of 1.5 GiB, with 60,000 writes/s to a million keys. The load filled the volumes. Then came a
blob outage until writes were refused, other files took the remaining space, all servers were killed and started, and the blob store returned. Each build ran once.

| Build | Result |
|---|---|
| `32069d1`, the first fix alone | It released its WAL under load, but stayed full after the outage. No write succeeded again. |
| With the reserve | Writes resumed, and stopped for good 30 s later. The index had grown to 1,040 MiB for about 240 MiB of rows, and no merge fitted. |
| With earlier merges | The index stayed below 600 MiB. Writes resumed about 35 s after the blob store. 160 indexes were rebuilt from history, with no violation, and `audit` found no difference. |

The three servers of the last run also started with 0 bytes free, from their spare files, and had free space again within 3 s. A start that needs the reserve has run only on simulated disks.

## A leader that could not apply its first entry

In seed 9406381, one of 24,000, all three disks were full. The only electable replica had a full write buffer and a failing flush, so it applied nothing, not even its term's first entry. It therefore never served or tiered,
and no follower was ready to take over. Such a leader now applies up to 256 KiB per bucket beyond the buffer. A longer backlog [bypasses the index](bugs/full-disks-block-new-leader.md). Handing over to a follower that lives on its reserve was not built.

## A new leader with a backlog

A new leader used to tier nothing until its term's first entry had committed, and the controller's snapshots could use up its reserve. Both are [fixed](bugs/full-disks-block-new-leader.md).

## Details in release 0.4.0

### The WAL's free space

The WAL must write before it can start or free a segment. `reserve` holds space for that: two segments, or 1 MiB while the WAL is below an eighth of a
segment. A failed write shortens the file by just its own length, and a process leaves an eighth for the next start.
If the file cannot be opened or written although the disk has room, `replacement-reserve` replaces it, and vice versa.

| Free space, in segments | Effect |
|---|---|
| Below 8 | Buckets cut all that is tiered |
| Below 4, counting spare files | Writes are refused |
| Below 1, or the reserve has been used and cannot be refilled | Followers append only what a new leader needs to start its term and its epoch, until half a segment of the reserve is left. Only segments that are at most an eighth live are copied. |
