# What a node deletes, and on what evidence

From a reading of every call that drops, resets, truncates or unlinks in the server, storage and Raft modules.
[The blob store](deletions-in-the-blob-store.md) has its own list, with the WAL that tiering releases.

| What | Where | Evidence |
|---|---|---|
| The log and index of a replica that moved away | `Shard.updateMetadata`, `removeOrphans` | A committed placement without this node, which the controller writes after the group has reached its new voters. It is at least as new as any that the node has acted on ([fixed](bugs/damaged-metadata-deletes-replicas.md)). |
| The controller's log | `ControllerReplica.updatePlacement` | The same |
| The replicas of a removed table | `Shard.removeStorage` | Committed metadata that has passed the table's id and lacks it. An older version cannot say so wrongly. |
| A tombstone | `StoredGroups.openLog` | A placement that hosts the group here again. The new replica recovers, and says that it [has forgotten](bugs/readded-replicas-elect-stale-leader.md) configurations. |
| A log's suffix, or all of it for a snapshot | `ReplicaState` | A current leader's conflicting entry or snapshot. A committed entry halts the node instead. |
| An empty log, for a new one | `RaftReplica`, `LogReplacement` | A group that has never had a leader; or a declared loss, and every survivor's answer that it never had a log |
| A group with unreadable records | `WalRecovery` | A wrong checksum or a missing segment. The replica then counts as having lost data. |
| A log whose idempotency keys are damaged | `Shard.discardIfKeysAreLost` | The same, for the blocks that its start refers to |
| A torn tail | `WalRecovery.findTailEnd` | No later flush follows the gap. The witness exposes a synced one. |
| Run files outside the manifest | `RunDirectory.endRecovery` | A manifest that was read, or that the file system reports as absent. An error used to count as absence, and now stops the start. |
| Merged runs | `RunCatalog.commit` | The durable manifest that replaces them |
| A damaged range of an index | `RunFile.read` | A wrong checksum or a read error. The index is derived: the range serves nothing until it is copied from a peer or rebuilt from history and the log. |
| A witness | `WalRecovery`, `Witness` | None is needed, since its absence proves nothing |
