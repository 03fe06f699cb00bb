# Proving and confirming a disk

## The witness's name

The name was a hash of the WAL's path. Containers with one `/dev/shm` and equal paths overwrote each other's witness, and
after a restart a majority seemed to have lost data. The name now also has the cluster and node ids.

Simply falling back to the old name would repeat the fault once, at the upgrade. The old file is therefore taken over only
if its start id occurs in this WAL, and it is renamed, because a file left behind would later prove a backup.

Checked on three processes, of which two were restarted. With `data-dir=/proc/self/cwd/data` as the equal path, 0.2.0 elected nobody and
this version serves. Two nodes upgraded from 0.2.0 also serve without the third, so their old witnesses proved them.

## `node confirm-disk`

With one node dead and another rebooted, the only way on was to declare a loss. The recovery rule stays, because a
reboot cannot be told from a restored backup. The operator can tell, and now may say so.

- **Which marks to clear.** "Recovering, with no known loss" is too wide: it also covers new replicas, a replica that replaces its
  tombstone, and one that has discarded its log. The hard state got a flag for a mark that only reboots have set.
- **One start.** The client first fetches the process's start id, so a delayed call cannot confirm a later disk.
- **A known loss must stay known.** Recovery deleted a contradicting witness before the marks were synced. After a crash in between,
  an old disk looked merely unproven. The witness is now overwritten with one that contradicts every WAL.

## What the simulator found

A simulated operator confirms exactly the disks that the status suggests, and then requires writes to succeed.

| Finding | Fix |
|---|---|
| A leader whose only reachable follower had rebooted stayed leader and committed nothing, so the status had no warning | A follower that awaits its recovery round does not count toward the leader's quorum |
| A second confirmation was refused if a new replica was still recovering | A start remembers its confirmation |
| The operator believed a status from before the failure | It waits 4 s before each status |

The Raft model also confirms undamaged disks at random; 10,000 such schedules pass.

## A reboot at the start of a move

The promise check (seed 102, five nodes) had an original disk refused. With only drains, wipes and confirmations it recurred at the sixth confirmation, 17 ms
after the controller had changed a placement. A node that first opens a moving replica after a restart cannot know that it had none before, so that replica counts
as one that has lost data. One such replica condemned the whole disk, and the node's other replicas waited for the dead node.

| Option | Verdict |
|---|---|
| Clear the replica's known loss | Unsafe. The placement may be stale, and a wiped node may already have been a voter. |
| Confirm the unproven replicas whatever the others show | An old disk that only some replicas expose would be accepted. |
| **The node's verdict ignores a replica that started empty while its group is moving** | Chosen. The replica keeps its marks, and a confirmation does not touch it. |

What remains: the refusal is still possible if the node reboots again while that replica catches up, or if it first stores a new table after the table's first
election and stops before its WAL has the replica.
