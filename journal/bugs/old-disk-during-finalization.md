# A node with an old disk gets new formats during a finalization

Status: fixed.

- **Found by** the developer (a model) of [rolling upgrades](../rolling-upgrades.md), by reasoning. None of 4,000 random seeds reached it.
- **Trigger:** A node reports that it has stored the required version, restarts on an old disk, and connects to a peer that has not stored the version yet. The version becomes active, and the node is rolled back before its next metadata arrives.
- **Symptom:** The old release opens a disk with data in the new formats.
- **Cause:** The controller's proof was about the earlier process, and the connection was never checked again.
- **Fix:** When a node learns that a version is active, it closes the connections of members whose handshake offered a lower one. The new handshake refuses a member until it has stored the version.

| Option | Result |
|---|---|
| Close these connections when the version becomes required | Not built. Each pair would be refused until both had stored it, so one slow disk would cut its node off. |
| A second round of reports before the activation | Not built. It leaves the same window for two old disks. |
| A frame that announces the activation on each connection | Not built. It spares the reconnection, but needs a new frame type in both transports. |
| Close them at the activation | Chosen. Every member has stored the version by then, so the new handshakes succeed at once. |

- **Tests:** `UpgradeScenarioTest.oldDiskThatConnectsDuringFinalizationGetsNoNewFormats` failed before the fix. Its first form passed without the fix, because a peer's handshake stopped the old release before it had opened its disk; it now isolates the node for that start.
- **Cost:** A finalization reconnects the nodes once. `finalizationDelaysWritesLessThanAFailover` limits simulated writes to 500 ms meanwhile.
