# Deletions in the blob store

Several losses had one cause: a copy was deleted because a replacement was presumed to exist. This lists every caller of `BlobStore.delete` and `deleteDirectory`,
every commit that makes objects unreachable, and every use of the tiered offset that discards a replica's data.

*Current* means that the store has the cluster's identity and the newest [generation](bugs/outdated-store-takes-commits.md) that the node knows. Every upload, listing, deletion and
lookup of a missing object checks that, and a task carries the controller's generation. A failed request throws, and never counts as "absent".

## WAL and replicas

| Deletion | Evidence | What was insufficient |
|---|---|---|
| A replica cuts its log (`HotLog.cut`) below the offset from `TieredOffsetPoller` | The commit has a marker in a current store. Its files were read back by their writers, and the controller saw them, with their lengths, at the offer and before the publication. | The file was only looked for, once, in any store with the identity. |
| The same, without a controller | A marker in the node's own store. Only a current store gets markers, so a copy has only real ones. | A copy could have its own. |
| A follower replaces its log with a snapshot | The leader's log starts there, by the rows above. | |
| A dropped table's replicas (`ShardAgent.getDropPhase`) | Each bucket is fenced and its tiered offset is at its end, or the drop purges. | As in the first row |

## Commits that make objects unreachable

All go through `LeaderContext.writeCommit`, which advances the generation and then looks for each new file and metadata object.

| Update | Evidence | What was insufficient |
|---|---|---|
| Any: the previous head, merged indexes and manifests | The new objects exist, and so does the parent's marker. | The upload's response, and a cached parent |
| `ReplaceSegments`: a compaction's inputs, or borrowed files | Each output was read back, and has the same ranges. A stored result is verified again. | The task's word |
| `AddBases`: pruned bases | The new base was read back. A pruned one is never the newest or the earliest, and follows from the changelog. | The task's word |
| `ReplaceBases` | The new files were read back. A recomputed base has the same row count. | They could be in a copy. |
| `ReplaceFile` | A node found the file missing or damaged. The new files were read back, and have the same offsets and timestamps. | |
| `ExpireHistory`: segments and bases | A task read the new earliest base, in a head at least as new as the controller's. Its timestamp and its age exceed the retention. | A task with an older head skipped the base, which then counted as verified. The retention [could be outdated](bugs/extended-retention-still-expires.md). |

## Objects

| Deletion | Evidence | What was insufficient |
|---|---|---|
| `CollectionTask` | The object is stamped below the committed fence, and unreachable from a head that has had a marker for a plan lifetime, and from all pins. All their metadata was read. The compacted files that may have replaced it exist. An incomplete listing only keeps garbage. | Outputs were not looked for. Deleted markers [hid the later ones](bugs/incomplete-listing-hides-history.md). |
| `PurgeTask` | The controller's state has the table as purged, by a purge, the end of a drop's retention or an aborted restore, and no restore pins it. | It could run on a copy, and leave the real objects. Whether the controller enters that state rightly was not reviewed here. |
| `ExternalPins`: this cluster's pin on another's table | By the controller's age, the restored table has borrowed no file for a plan lifetime. | |
| `StoreGenerations` | A generation at least 32 higher is committed, or this leader wrote it and never proposed it. | |
| `DurableOutputStream` | The temporary file is its own. | |

## What still rests on the store

An object that the store loses after it was read back. A [changelog file](bugs/lost-tiered-file-is-not-repaired.md) is then repaired while the WAL has its changes, and a base unless it is the earliest.
