# An election just after a declared loss leaves transactions in doubt

Status: open for a leader that fails, or must hand over, before it has started the epoch.

- **Found by** an independent tester (a model) of transactions.
- **Symptom:** `node remove --lost` of one node needs no confirmation and loses nothing. Yet transactions are in doubt afterwards, and hold their rows until an operator resolves them.
- **Cause:** A leader's election proves that its log is complete, but the log records that only in the epoch's entry, which waits for the fence of history. A leader that is elected in between cannot repeat the proof, so its epoch may lack entries, and with them decisions.
- **Fixed in part:** Balancing caused that election, and now leaves such a leader alone. And a loss beside a rebooted replica, which really has no proof, now gets a plan.
- **Possible fix:** Store the proof in the configuration entry that raises the epoch. That changes the log's format.
- **Tests:** `MinorityLossScenarioTest.electionKeepsTheProofOfAPendingEpoch` is expected to fail. The other tests there cover the fixed parts.
