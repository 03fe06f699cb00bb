# Backing up the blob store

The blob store has the only copy of old changes, and no procedure said how to copy it while commits and collection go on. Only the last option was tried.

| Option | Assessment |
|---|---|
| One recursive copy | A marker that is copied late can name files that were written after their directory was listed. A restore starts at the newest marker, and fails. |
| A mirror that deletes | It removes files of the previous backup before the new markers are there, so an interrupted run leaves no usable state. |
| A `backup` command with a pin | It would lift the time limit, but needs a second store's credentials on the nodes, and repeats what copying tools do. |
| Save the markers, copy the rest, add the markers | Chosen. Objects never change, and collection spares those of a published head for one plan lifetime. |

The trial used a directory store, `rclone` 1.60, three nodes, 12 buckets, a plan lifetime of 8 s, and compaction every 3 s. Two incremental backups ran during writes.
The store was then removed. The backup restored into a new cluster at another path, without `clusters/` and `members/`. The old cluster's hot logs supplied the
775 later changes, after which both tables had the same rows, and the audit found no difference. S3 was not tried.
