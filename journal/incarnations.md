# Incarnations, and one witness for each WAL

## Problem

A node's proof of its disk was a file on its own machine. It could not know that a copy had run on another one. On the same machine, seven further files per WAL
guessed whether a copy had been a trial, a move or an upgrade, and each guess had bred a bug: `Witness` and `StartList` had 577 lines, and every appended entry was parsed for a client's write.

## The first design, and its holes

The plan was that each unproven start draws an incarnation, that peers store it, and that the witnesses go. Reading it against the tests showed four holes.

| Hole | What was built |
|---|---|
| The original on its former machine is *proven*, so it runs no recovery round and asks nobody | A proven replica asks too, and takes part after one answer from a peer that has itself been checked, or after a quorum's answers and 200 ms. Every quorum has a peer, so no availability is lost. |
| If all nodes go back to their backups, the peers' records go back too | The witness stays, as one file for each WAL id, whatever its path. |
| A peer that stores the number when it is first asked would condemn the original after a start without its volume, although the empty disk never took part | The number is announced in a second round, once the first has shown that the replica may take part. It is kept for each group. |
| Buckets with one replica have no peer, and a table that only the copy knew has no record | One exposed replica marks all replicas of its node. |

An incarnation is a counter, not a random number: the first round shows the highest, so the next is unique, and no list of ancestors is needed.
Answers carry all members' numbers, so a new or wiped replica learns them in its own recovery.

Putting the check into the peers' handshake was the other option. It needs a record for each link instead of each group, which brings the third hole back.

## A trial is refused, not guessed

A copy that has run now always supersedes its original, also without a write. Two cases that used to serve therefore wait for `node confirm-disk --force`, if they affect a majority:
the original after a trial at another path, and a second upgrade after a rollback. The status names the cause and that command.

The last attempt to keep them automatic was to count only the writes that a copy had *proposed*. It fails on paper: the original leader's last entry can lose to a follower's
later term, although the trial had committed and acknowledged it. The disks are the same whether the operator meant a trial or restored backups by mistake.

An upgraded WAL is unproven once, as after a reboot. The witnesses of earlier releases are still read, but only to expose a backup.

## A rebooted majority waits for history

Backups on rebooted machines used to serve lookups at once, and writes after 5 s or a failed read of the blob store. Now a replica whose round finds a majority of unproven disks stores a flag.
Votes carry it, because the one proven replica may be elected. The leader serves once history continues its log. The price is that a power loss during a blob outage needs `node confirm-disk`.

## What no design can know

- Backups of a majority, on rebooted machines, if nothing was tiered and no node had an unproven start since. Every disk, all memory and the blob store are then as after a power loss at the time of the backup.
- Originals on their former machines, if no running peer met their copies. That needs all of a bucket's replicas to return together, or a copy that was confirmed while a peer was down.
  A restart still compares the log with history.
