# A node that is cut off shows a dropped table

Status: fixed, by a refusal.

Found by the developers, who had documented it as a limit.

**Symptom.** Through a node without the controller, `table list` showed a dropped table and lacked a new one. `table buckets` and an old handle's history calls answer for the dropped table.

**Cause.** These calls use the node's cached metadata.

**Partial fix.** A node lists tables only after the controller has confirmed its metadata; otherwise the client asks another. Flink's catalog opens a table instead of listing all, so it still plans without a controller.

**What remains.** The node cannot know of the drop. A history call would have to ask the controller or a leader, but cold reads are promised without the one, and `table buckets` must work
without both. With its client, the node sees the same as in an outage of the controller and of the leaders, in which it must answer. Asking the other nodes first would help only a client that reaches them, and would delay every cold read in such an outage. They return only the history of the handle's own table, never that of a later one with its name.

**Why no complete fix is possible.** Take a client that reaches only this node. In one run, the node is cut off, and a drop is acknowledged during a blob outage, as is promised; the other nodes then stop, and the store returns.
In the other, they stop before the drop. The node's disk, its messages and the store are the same in both, and in the second a cold read is promised. A marker in the store or a lease from the controller therefore cannot separate them.

**Tests.** `DropScenarioTest.listThroughOutdatedNodeLacksTheDroppedTable` failed before the fix. `outdatedNodeRefusesTheHistoryOfADroppedTable` is the expected failure.

**Cost.** Tables cannot be listed without a controller majority.

## Outcome

The promise of cold reads without both the controller and every leader was given up. `TableConfirmer` asks the controller beside each read of history, and the leaders if that takes over 50 ms. `table buckets` opens its table like any client. `DropScenarioTest.outdatedNodeRefusesTheHistoryOfADroppedTable` tests it.
