# A name is free only after every bucket is fenced

## Problem

A drop was one entry in the controller's log. With five nodes split 3 to 2, a bucket with two replicas on the smaller side kept committing. After a drop and
a create, a client that opened the name there read the old rows, and its acknowledged writes vanished at the heal. Besides, a delayed drop request dropped
the next table of that name, and a mistyped drop deleted all history at once.

## The fence

| Option | Result |
|---|---|
| Opening a table needs the controller | Ends service without a controller, and open handles still write. |
| Leases from the controller | Safety would depend on clocks, and writes on the controller. |
| Wait until all hosts have stored the mark | One dead node blocks every drop, and a restored disk forgets the mark. |
| **An entry in each bucket's log** | Needs only a majority, and reaches every later leader. Chosen. |

The controller learns of fences from the leaders' heartbeats, so a drop makes no call per bucket. The entry alone was not enough:

- A full index stops applying, and a follower on a full disk stops appending, but dropping a table is the remedy for both. A marked bucket therefore skips its
  index and may use the WAL's reserve.
- A sole survivor may lack the fence. A new epoch needs the controller anyway, which now refuses it until the bucket knows of the drop.
- A bucket may never have a leader again. With a lost host, or for a purge, the third option applies after three heartbeat intervals. For a purge this is weaker
  in one case: the hosts lose the controller before they hear of the removal, and one of them then returns with an old disk and no newer metadata.
- A forced recovery can forget the mark while a log has the fence. The controller then marks the table again.
- Fences stop whatever asks a leader, but the Iceberg catalog and scans of old offsets ask none. One serving bucket proves that the name is not free, so
  an open without a controller probes up to four. The price: with neither a controller nor any leader, a table cannot be opened.

## Late calls

A longer list of request ids would not help: the late attempt may be the first of its id to arrive. A call now carries the table's UUID, or, where there is
none or the order matters, the metadata version before its first attempt. The controller keeps the version of the last change per name, option set and node.
Eviction raises a floor, so forgetting can only cause a refusal. One global version would have made all concurrent creations conflict.

The resolution itself can be late. `table drop` through a paused node waited in its handshake, resolved the name after the resume, and dropped the next table.
Such a client has seen no version, so after a response slower than 20 ms it asks again with the elapsed time, and the leader gives the version before the
changes that it applied in that period. Wall clocks would refuse a drop right after a create if the client's is behind. So can the times at which a follower
applied entries, and at first a leader used only its own proposals. A drop that waited through an election then still hit the next table, which is worse than a needless refusal.

## Retention

A drop could wait for tiering, but would then fail during a blob outage. It returns after the fences instead, and the replicas stay until they are tiered.
The seven days start only then, and count the controller's monotonic age.

One run on three local nodes, with 4,000 buckets and 20,000 rows: `table drop` took 1.4 s, and a `table restore` right after it 4.3 s, with the command's startup.

## What the simulator finds

Seeds that end in 40 to 47, from 40 upwards. With nothing reverted, 0 of 600 fail.

| Reverted | Failing seeds | Violations |
|---|---|---|
| `TableDropper` frees the name without waiting for fences | 42 of 160 | 25 lookups, 15 writes and 2 opens succeed on the old table |
| `TableOpener` accepts an unconfirmed routing | 26 of 80 | The old table opens |
| `TableAdmin` matches by name alone, and `ChangeVersions` finds no conflict | 29 of 80 | 21 drops, 4 columns and 4 option changes hit a later table or undo a later call |

The runs also found two restores that reported a refusal and yet created the table. A poll that timed out counted as having no effect (6 of the first 448 seeds).
After an election, the new leader's copy lost the race against the old leader's, and reported that the table exists (one seed).

Seeds 13032446 and 13047646: the new leader refused a restore, and the deposed leader's attempt then forwarded its creation to it. An attempt now creates the table only
in its own term, a refusal requires confirmed leadership, and after any unanswered poll, which could restart the restore, the client reports an unknown outcome.

Seed 10341 restored a table that was being purged, and got an empty one. The restore had waited for the deletion, in the belief that it would then find
nothing, but a node had cached the table's first commit. It now checks the controller's list of purged tables, and that a marker still exists.

Another wrong guess: that hiding marked tables in `findTable` covered all readers of the metadata. Both listings iterate over it, and showed a dropped table until it was tiered.

## Details in release 0.4.0

### States

| `state` | Meaning | Ends when |
|---|---|---|
| `fencing` | The drop cannot be cancelled, and the table cannot be opened. Its name is still taken. | Each bucket has committed a fence, which stops its writes, lookups and streams, or has been declared lost. The command then returns. |
| `tiering` | The name is free. The replicas remain, and appear in the status and the metrics as `NAME@dropped-ID`. A restore waits for up to five minutes, whatever `--timeout` is, unless it has `--tiered-only`. | The blob store has every change and, if the table had transactions, a record of the drop among its [cuts](../docs/concepts/transactions.md#published-cuts). |
| `restorable` | Only the blob store has the table. | `history.drop-retention` has elapsed and no restore is running. The controller counts elapsed time, so wall clocks cannot shorten it. |

| Situation | Effect |
|---|---|
| A bucket has no leader, or is cut off from the controller | The command ends with an unknown outcome. The drop completes by itself once the bucket is back or its nodes are [declared lost](../docs/concepts/fault-model.md#declaring-a-node-lost). With `--purge`, it is enough that all of the bucket's nodes are up. |
| The blob store is down, or the WAL is full | The drop succeeds. Disk space is freed after tiering, or by a purge, which discards the untiered changes. |

### Reused names

A client never reaches a table that was dropped before its call began. If its node cannot reach the controller, opening a name needs the confirmation of one
bucket's leader; without it, the client tries other nodes until its timeout. The HTTP API, the Iceberg catalog and each plan of a read of history do the same. `table list` needs the controller. Only
the Iceberg catalog's list of tables uses such a node's cached metadata, which may be outdated.

An administration call resolves its name once, before its first attempt. If it ends with an unknown outcome, it may still take effect later, but only on
that table. A late create or restore is refused if its name has been created or dropped since, a late `table set` if the options have been set since,
and a late drain if the node has been drained or returned to service since. The time that a call waits for its name to be resolved counts too.
A call that overlaps an election or a restart of the controller is refused if its subject changed so shortly before that their order is unknown: within 10 s plus the call's wait. Repeat it. A drop or an added column is not, if the client has the table open.
