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
