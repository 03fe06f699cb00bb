# Recovering from a damaged base

## Problem

A base only caches a replay, but every reader treated it as the sole source. One missing base failed scans, restores and all later bases of the up to 256
buckets in its task. A restore copied bytes unchecked, so a flipped bit gave a table that never served.

## Options

| Option | Outcome |
|---|---|
| The planning node verifies a base | A base can have tens of gigabytes, and a plan must take milliseconds. |
| Readers wait for a repair | A repair needs the controller, which cold reads otherwise do not. |
| The reader excludes the base and plans again; the repair runs in the background | Chosen. Versions ascend within a bucket, so the reader resumes at the next version. |

An expired URL and a collected base look like a missing file. A client therefore excludes a missing base only when a new plan fails on the same file. The
repair verifies the base itself, so a wrong report costs one read.

A restore verifies the copy instead of the bytes in transit. That costs a second read, and also covers the upload. The source is verified only
after a failure, to name the right file.

Expiry would turn recoverable damage into a loss, because nothing may have read a base since it was written. It therefore verifies each base before it
removes the changes below it. That reads each such base once more, in tasks beside compaction.

## Details in release 0.4.0

### Damaged files

Every read verifies checksums, and its error names the file. A [backup](../docs/operations/restore.md#back-up-the-blob-store) can replace it. After a failed repair, the health has the problem `history_damaged` until the file is readable or has expired.

| Missing or damaged | Effect |
|---|---|
| A base | Scans, index rebuilds, audits, restores and new bases continue from an older base or the changelog. The controller then has the base recomputed; [outside engines](../docs/guides/iceberg.md) need that, so run a `scan` if one fails on a base. |
| The base at a bucket's earliest offset | Retention has removed its changes, so an audit fails on it. If its rows are intact, it is written again from them. Otherwise reads that start from it, and its copy in a restore, fail with `cannot be recomputed`. Reads from a later base still work. |
| A changelog file | Once a read, an audit or a compaction fails on it, or collection misses it, later files are verified, and it is written again from the WAL. That needs each of its changes in some replica's hot log, or the inputs of its compaction. Otherwise reads that need it and its compaction fail. A restore fails if the file is newer than the newest bases, and otherwise stays incomplete. |
| Any metadata | Once a read, a commit or an audit fails on it, the controller's leader logs `Repairing`, and uploads it from its cache or derives it as follows. Until then, cold reads and tiering can fail. |
| The newest head | The newest intact commit, and the later changes from the hot logs. Not possible while a restore borrows files. |
| A range index | Its manifest and the files' footers; without those, the hot logs |
| A base page | Its manifests and the footers of their files. Without those, its bases are computed again if no changelog file is missing. An older base at an earliest offset needs the manifests, or an earlier version of the page that is not collected yet. Without such a version, reads by time may be refused up to the first retained change. |
| The newest marker | The controller's state. Its leader reads the marker of an idle or dropped table once a minute (beyond 300 live tables, five of theirs a second), and a restore or `table list-restorable` writes a missing one at once. |
| An Iceberg manifest, manifest list or `metadata.json` | The commit. Run `audit` if an outside engine fails on one; it checks them with bucket 0. Earlier snapshots are not repaired. |

A dropped table, or one of a lost cluster, takes no commits and has no hot logs. A restore derives its range indexes and base pages itself, as above.
Its newest head must come from a backup.

`table restore --skip-old-history` gives the same rows, but starts each bucket's history at its newest base. It needs no older base, and no changelog file
that has only earlier changes.
