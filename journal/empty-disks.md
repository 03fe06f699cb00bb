# Telling a new replica from a wiped one

An empty disk is normal when a bucket or a cluster is created, and dangerous at any other time.

## A new bucket with a dead replica

A new replica waited for all others, like a wiped one. A node that died between the creation of a
table and its first elections blocked those buckets until it returned or was declared lost.

| Option | Result |
|---|---|
| Let a majority start while the placement is `NEW` | Unsafe. The controller may never hear of the first leader. With A and B acknowledging and B wiped, B and C would start again empty. `BootstrapTest` fails with this rule. |
| Serve only once the controller has recorded a leader | Safe, but the first write would depend on the controller. Not built. |
| Record each node's process in the table's metadata | Safe, but adds to metadata that every node holds. Not built. |
| **Prove that the process is older than the table** | Chosen. A node reads the metadata linearizably once, before its first heartbeat. Tables with later ids cannot have had a replica in an earlier process. |

Such a replica still starts the recovery round, and leaves it only after an election timeout. The
round is what keeps the other replicas from electing before the preferred leader has opened.

This broke an assumption elsewhere, which one seed in 18,000 found: an empty replica of a running
group counted as a lost disk, since groups had always started with all replicas. With one more disk
wiped, the bucket waited for an operator. An empty replica no longer counts if its node's WAL is
intact and its stored metadata did not know the table.

The same holds for any replica that a node opens after its first linearizable read of the metadata:
the node was not a host then, so no log relies on an earlier replica there.

What remains: a node that stores the metadata of a new table and crashes before its WAL has the
empty replica looks like one that was wiped and has joined again. If a second replica loses its disk
before the first has caught up, the bucket waits for an operator. If one replica is down and a second restarts before the first election, the bucket
waits, as it does whenever one replica is down and another is recovering.

## Survivors without a log

Letting a bucket start on two replicas created a new case: both are lost, and the third has never
received an entry. Five seeds in 109,000 found it. The survivor knew no configuration, so it had
nobody to ask and could not campaign.

| Option | Result |
|---|---|
| Take the configuration from the placement | Unsafe. The placement may be stale, and the lost nodes may have moved the group. That caused a second leader once. |
| The controller creates the group again | Safe, but needs reports of empty replicas in heartbeats and a new field in stored metadata. Not built. |
| **A survivor starts a new log, given proof that no log exists** | Chosen at first (`LogReplacement`). An operator's [plan](declared-loss.md) has replaced it. |

The proof has three parts:

- The placement and the lost nodes come from one version of the metadata, read linearizably after
  the process started. Its hosts include every member, and the lost ones cannot have acted since.
- Every other host answers a recovery round with no configuration and no known data loss, so none
  has ever had a log. One that was wiped could have moved the group, so that case stays unavailable.
- Only the lowest id starts the log. Two survivors can have different placements, so a replica also
  holds back once a lower id has asked it. Only an answer that names a lost node counts, on both
  sides: otherwise a host of a move that was cancelled before the loss blocks the survivor for ever.

Such a host can still ask a survivor that already knows of some lost node, which then
[waits for its tombstone](bugs/cancelled-move-blocks-new-log.md).

The lost log's term and epoch are unknown. History refuses ranges from an older epoch, and a former
member that was down could return with a higher term, so both skip 10,000 for each lost node. The
price is that every open stream of the bucket fails, not only those beyond the end of history.

## A sole seed

A cluster that was grown from one node has one seed. With an empty disk that seed found no other
seed to ask, and created a second cluster at the old address. Objects are named by table UUID, so it
damaged no history, but clients saw no tables and the old nodes lost a member.

Listening for a few seconds for the old nodes' connections would fail during a partition. Refusing
any blob location that is in use would break the restore into a new cluster. Instead each node
records its address in the blob store, and a sole seed asks its former peers. Clusters with several
seeds never read these records, so their creation still needs no blob store.

What remains: a peer is unknown until its record is written, which a blob outage delays.

## The rules of release 0.4.0

Raft assumes that a replica remembers what it acknowledged. A replica is therefore marked as
recovering if it is new, or if its node cannot prove that its disk is current. The proof is a
*witness* file in `/dev/shm` with the last synced WAL position: it survives a process restart, but
neither a reboot nor a restore.

A recovering replica takes no part until **every** other member has told it its term and log end.
It then votes only for a log that is at least as complete as the best of those, and the mark clears
when its own log is. `lodestar node list` counts it as recovering until that is on disk; wait for zero before you
replace the next disk. A replica of a table that is younger than its process, or that its node's proven or confirmed WAL has never had, has forgotten nothing,
and waits only one second. If a member has lost or deleted its log and the bucket has begun to move since, the move's nodes must answer too.

Before it takes part, a recovering replica starts a new *incarnation*, a number that all other members store. Even a replica with a proven disk asks a peer for that number after a restart.

A reboot leaves a disk unproven. A disk has *lost data* if it is empty or damaged, or if the witness or a peer's incarnation shows that the node has since run on another disk or on a copy. Its replicas
then recover from their peers. If a majority has lost data, the bucket refuses to go on. If a majority is unproven, the bucket serves only after it has compared its log with history, and stops if they [conflict](../docs/operations/runbook.md#a-log-conflicts-with-history).

`lodestar node confirm-disk ID` replaces the missing proof with the operator's word. It clears only the marks that a reboot alone has set,
and is refused without `--force` if any replica shows a loss. That option chooses an original over a copy that has run; writes that the copy acknowledged are lost unnoticed. An empty replica of a bucket that is moving shows no loss.

### What cannot be detected

In these cases every reachable disk and the blob store are exactly as after a harmless fault, in which the bucket must serve. Untiered writes are then lost without an error, so start a node on an empty disk instead of a backup, and delete the original after a move.

| Case | It equals |
|---|---|
| A majority runs on backups on rebooted machines, and since the backup nothing was tiered and none of those nodes had an unproven start | A power loss at the time of the backup |
| Nodes return to their originals on machines that have not rebooted, and no running peer has met their copies | A restart of killed processes |
| `confirm-disk` confirms such a backup | The confirmation of the original |
