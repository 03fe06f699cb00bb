# A restarted survivor of the controller waited for a learner without a replica

Status: fixed.

- **Found by** a developer (a model), by reading, and reproduced in the simulator.
- **Symptom:** The controller's majority was lost just after it added a learner, and the survivor restarted before any node had stored that placement. After `node remove --lost`, the controller had no leader.
- **Cause:** The recovery round waits for the learner, whose node opens a replica only once it has the placement. The survivor had that in its log, but the restart had erased the commit index, so it never applied it.
- **Fix:** A replica stores its commit index when it appends a configuration, and with each advance until that commits.
- **Test:** `KnownLossScenarioTest.restartedSurvivorTellsTheLearnerItsPlacement` failed before the fix.
- **Cost:** A few more small WAL records per change of members. By reading, a power loss that tears the flush between the two records leaves the same wait.
