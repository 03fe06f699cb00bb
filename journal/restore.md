# A restored table borrows its older history

## Problem

A restore copied all history before its table existed: an estimated two days for 2 PB. From a running table it failed after one plan
lifetime, because collection deleted files of the head that it was copying. An election started it again in a new directory.

## Options

None of the rejected ones was built.

| Option | Assessment |
|---|---|
| Start at the newest bases, and move the earliest offsets back as history arrives | A reader from the earliest offset would get a part of the history without an error, and reads by time would report an expiry that is none. |
| Share files for good, with reference counts | Two clusters can use one store and have no common controller. A purge would also never free anything. |
| Use the source's range indexes and manifests as they are | It saves rewriting the metadata. But merges replace those objects within minutes, and an unpinned source would take the current rows with it. |
| Borrow the Parquet files, own the metadata | Built. All history is readable at once, and a table is complete exactly when its head names no borrowed file. |

A pinned source would allow creating the table before any copy. It copies the newest bases and later changes in both cases all the same: that is one
path, and no lost pin can then cost a current row.

The first version copied every segment above the newest bases. An old segment has up to 25,000 files, so a restore as of a time would have copied up to 12 TB that it did not
need. It now chooses by file. In `RestoreTest`, a table of 160 keys copies 6.3 KB of 77 KB before it serves, and 6.2 KB of 213 KB with four times the history.

## The pin

A collection task may run at any time after it was issued. Pinning the head in which the restore point was found is therefore unsafe: a task for a later head may exist.
The state machine pins the head that is published when it applies the command, and the restore reads that head. Every earlier task has an older or equal head.

A source whose own restore is incomplete lends files of a third table, so a restore inherits its source's pins. A pin ends one plan lifetime after the last copy, for the
plans that name borrowed files. **Wrong guess:** every restore first waited that long, which `DropScenarioTest` showed as a dropped table that outlived its retention. A table that
borrows nothing at its creation now releases its pins then.

A forced recovery can forget a pin but keep its table; the leader pins the source again. It can also put the controller behind a restore whose table
was created and written to. Markers beyond the recorded progress reveal that, and the restore is then forgotten without deleting anything.

## Elections

Each attempt used to get its own directory, since two leaders could write different markers with one sequence. The controller now publishes a restore's commits before their
markers, as it does a table's, so there is one directory and the registry of interrupted copies is gone. Tasks [store their results](compaction.md#surviving-an-election).

## Can the tests fail?

The simulated store fails a run as soon as a node deletes a file that any table's newest commit borrows. With five bugs introduced together, five scenarios failed:

| Bug | Scenario |
|---|---|
| Collection ignores pins | `pinOutlastsRetentionCollectionAndRestarts` |
| Pins are not inherited | `purgeWaitsForTheRestoreOfAnIncompleteRestore` |
| A lost pin is not taken again | `pinThatForcedRecoveryLosesIsTakenAgain` |
| Markers beyond the progress are ignored | `forcedRecoveryDeletesNothingOfTheTableThatItForgets` |
| Stored results are ignored | `compactionKeepsItsFinishedFilesThroughElection` |

The first three share a symptom, so that run does not show that each is caught alone.

## Details in release 0.4.0

### Progress

| `state` in `list-restores` | Meaning |
|---|---|
| `preparing` | The metadata, the newest bases and the changes after them are being copied, on all nodes and without a rate limit. Then the table is created, and its replicas fill their indexes. `error` says why an attempt failed; it is repeated. |
| `serving` | The table works, with all of its history. It *borrows* the older files from the source's directory, and copies them on a quarter of the nodes, at 64 MiB/s on a storage node. `error` says why a copy failed; it is repeated. |
| `dropped` | The table was dropped while it borrowed files. Nothing is copied, and its pin stays until it is purged. |
| Not listed | The table owns every file. Each copy was read back and verified. |

A restore continues through elections, restarts and outages of the blob store, and without its client. Only the tasks in progress are repeated. It waits for
nodes that are down, drained or removed, and for a store that refuses writes; `node list` then warns. After a [declared loss](../docs/concepts/fault-model.md#declaring-a-node-lost) of the controller's
majority, a restore without a table starts again under another UUID.

Until its table exists, only these end a restore, and its copy is then purged:

- `table purge UUID --yes`, with the UUID from `list-restores`
- Another call creates a table with its name
- A missing or damaged object of the source

In the last two cases the copy of a source that was purged meanwhile is kept: as a dropped table that the error names or, if it lacks metadata, as a restore that is retried.

A restore **pins** its source. Collection, retention and a purge then keep its files until one plan lifetime after the last one is copied.
A purge still takes effect at once otherwise: the table can no longer be listed or restored.

The pin on another cluster's table is the object `tables/UUID/pins/ID`, so the restoring cluster must be allowed to write there.

| Gone for good | Delete yourself |
|---|---|
| The source's cluster | Its `tables/UUID/` and `names/NAME/UUID`, **once the restore is complete**. Its cuts in `tables/CLUSTER_ID/` go with its last table. |
| The restoring cluster, before its pin ended | The pin. The log of the source's controller names it while it holds up a purge. |

### The controller's state of restores

Until a restore has its restore point, the controller records its request (`requests`), which a forced recovery discards.
Until the table is created, it then records that point and the newest commit, and publishes each commit before its marker, as for a
table. The first commits replay the source's segments and base pages with borrowed names. Later ones replace those files by copies: before the creation
with the stamp 0, and afterwards as compactions. Until the creation, the definition in each head has the option `restore-linked`. While that is `false`, the head
has only a part of the history, and is neither listed nor restored.

A restore of another cluster's table writes its pin without a head, then reads the newest marker, and then writes the pin again with that head. Collection spares what the pins reach, and deletes nothing while one has no head. A purge reads the pins a plan lifetime after it has deleted the markers.

A purge takes two entries in the controller's log: a request, which a forced recovery discards, and the purge itself once the request has committed.
A forced recovery also reverts a drop or a shorter retention that is the last metadata edit in its log, unless the survivor knows that it committed. If the previous options are unknown, the retention becomes `forever`. If it undoes a purge, the table's `clusters/purges/UUID` is deleted.

The controller's state has the request ids of the last 1,024 restores that ended with a purge of their copy (`endedRequestIds`), so that a later leader does not run them again.
It also has the name of each restorable dropped table's final `head`, from which a lost marker is written again. After a drop by an earlier release or a forced recovery, the leader takes it from the store (`finalCommit`): that of the newest marker, or a later head that has more changes and all its objects. A damaged marker also gets a successor, whose head is a copy with the next sequence, under a name derived from the final head's.
