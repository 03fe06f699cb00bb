# A declared loss is a plan that the operator confirms

## Problem

`node remove --lost` gave up acknowledged writes without saying which. It could also make a write take effect that the lost majority had refused: one fault run had five of those.
And replicas without a log inferred from their peers' answers whether one of them might start a new log (`LogReplacement`). That inference needed the order of a wipe and the declaration,
so a node that was wiped afterwards blocked its buckets for ever.

## Design

The node that gets the command asks every running node for a summary of its logs. A bucket is in the plan if lost nodes and replicas that have lost data or are unproven form a majority of its voters, or if no survivor has a log.
For those it reads the best log's entries beyond its commit index, and the end of history from the blob store, since the controller may be down. A plan that gives up nothing is applied at once, so a script that removes one dead node keeps working.

The plan's id is a hash of its decisions and of the logs' ends. It omits the commit offsets and history, which only make the loss smaller and would otherwise keep changing it.

| Option for a bucket without a log | Verdict |
|---|---|
| Keep the inference, and add a flag for wiped survivors | The proof would stay spread over the replicas, each with its own placement |
| The controller creates the group again, with an epoch in its placement | Needs a new stored field, and every rule for new groups again |
| **The command reads the placement linearizably, finds no log on its hosts, and tells the lowest one to start a log** | Chosen. The call names that process and placement, so a late copy does nothing. A bucket whose hosts are all lost first gets a live one, so it no longer needs a restore under another name. |

The price is that a reset does not happen by itself when a survivor returns after the declaration. The status then advises to repeat the command.

## Why uncertain entries are listed, not discarded

The survivor's tail is the same whether the lost nodes acknowledged it or replaced it. Discarding it would lose acknowledged writes that a survivor holds, and keeping it can apply a refused one. Only the clients know,
so the plan gives their owners the offsets and keys.

## Finished transactions that lose a part

The plan listed only unfinished transactions. One that had finished could lose its part in a lost bucket, keep the others, and appear nowhere.

| Option | Verdict |
|---|---|
| Keep each decision until all of its parts are tiered | It names them, but a minute of 10,000 checkouts/s is ten million parts in memory, and the coordinator may be lost too. |
| Add the buckets to the idempotency key's result | Exact for surviving coordinators only. In a cluster of three, every coordinator loses its tail. |
| Join the resolutions of all hot logs, and compare each vote digest | Exact while the logs are retained, so ranges are needed anyway. It moves minutes of the whole cluster's log during an outage. |
| Ranges from the time of the survivor's last change | A part can apply long after the others, and clocks can be wrong. A logical clock in the releases would fix both, and cost every part. |
| **Ranges from the last published cut** | Chosen. The cut is tiered, so it survives with each of its transactions whole. It needs no clock and no new state, and covers buckets without a log. The price is up to a minute of changes to review. |

`TransactionLossScenarioTest` has the exact ranges. The simulator's runs with a declared loss check that every remaining change of an acknowledged, partial transaction is in one.
The ranges first ended at the survivors' logs and history, and 3 of the first 130 such runs failed. History can grow after the plan, once a controller publishes the lost nodes' last files, and a replica that is down can return with a longer log. So a range has no end.

## Metadata that only partial nodes have

A version can reach partial nodes and then lose all of its complete holders, as in seed 8212092. The command refused, and advised to stop those nodes, which the simulator did in a `catch`.
Stopping only kept them from starting epochs by a placement that was about to be discarded. The plan now states the discarded versions, and those nodes are simply not told of the loss: they learn it with the recovered metadata.

## The rules of release 0.4.0

`lodestar node remove ID --lost` states that a node and its disk will never return. It needs no
controller majority. If that can lose anything, it first prints a [plan](../docs/operations/runbook.md#declare-a-node-lost), which the operator confirms. The node is fenced, and no group waits for it any longer. Where the lost nodes
were a majority, all remaining members, learners included, must be up, so that the most complete log wins. Start and reconnect every other node
first: one that the survivors cannot reach may hold newer metadata or a newer log. Check that `lodestar node list` on
the survivor shows all of them; a node that it does not know is forgotten, and its buckets can stay unavailable.

Each affected bucket starts a new *epoch*: it continues at or after the end of its published
history, and a stream fails instead of continuing if it has read a change that the bucket no longer has. A [position without terms](../docs/guides/streams.md#positions) fails beyond the end of history, unless the survivors prove that their log is complete. Changes that
only the lost nodes held are gone. If the controller lost its majority, so is a change to a table that
neither a survivor nor history has seen. A client's handle that has such a column fails with `FAILED_PRECONDITION`; open the table again. A column that
only a surviving log or history holds is added again. The next `add-column`, `alter` or `rename` of each existing table therefore waits until the controller's leader has read the table's history
and has heard from all of its nodes and bucket leaders.

A new replica counts only once its log has the entry that adds it. Until then it discards what it has copied, even if no other survivor has that much.

No design can avoid two effects, since only the lost nodes knew better. Acknowledged writes that no survivor holds are gone. And the survivor's entries beyond its commit index take effect, although the lost majority
may have refused their requests or given them another offset; discarding them could lose acknowledged writes instead. The plan names both ranges.

A bucket of which no surviving node has a log is *reset*: it continues from published history, and all of its open streams fail. This needs a controller majority, and all of its surviving nodes. A disk that returns after a new epoch discards its older logs.

Never declare a node lost that is merely unreachable and may still be serving. Until a sole
survivor has new replicas, its disk is the only copy and must not be replaced with a backup.
