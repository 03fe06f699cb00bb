# An outdated copy of the blob store took commits

Status: fixed.

**Found** by an independent tester (a model) of recovery. With a copy of the store on the controller's leader, or on all nodes for 15 s, over a quarter of
the acknowledged changes ended up only in the copy, and every replica had deleted its WAL.

**Cause.** The store's identity was constant, so a copy had it too, and the publisher continued from its cached head.

**Fix.** Before each publication the leader writes a new *generation* object, and records it in the controller's log. A store without it fails the identity
check, so the existing handling of an outage applies: followers tier, the controller moves, tasks go elsewhere, and the health shows it. A fresh copy equals
the original, so the controller's other nodes also look for the new generation, and can outvote the leader.

| Alternative | Why not |
|---|---|
| Only require the previous marker | A copy has it for an idle or a new table. It remains as a second check. |
| Each replica sees the marker before it deletes WAL | A node without access to the store would fill its disk, although its followers tier for it. |
| A majority must see the generation | History must continue while one node reaches the store, so a node that cannot tell abstains, [unless it has another location](late-mount-elects-old-store.md). |
| One object with a counter | A deposed leader's late write would lower it, and the real store would count as outdated. |

**Not detectable.** If all the controller's nodes that answer within 2 s switch to a copy before the next commit, that copy becomes the store. It lacks nothing, and the original then counts as outdated.

**Tests.** `OutdatedBlobStoreScenarioTest.outdatedCopyOnAllNodesTakesNoCommit` and `controllerLeaderWithFreshCopyHandsOver` fail without the fix. The reproduction passes with both triggers.

**Cost.** Per commit, one empty upload, one controller entry, a call to each other node of the controller and several HEAD requests; concurrent commits share them. A commit
waits up to 2 s if no majority votes. If two nodes with different copies tie, history waits for the third. A store that loses its newest generation
counts as down until an operator accepts it. The controller's state of history has version 4.
