# An election just after a declared loss leaves transactions in doubt

Status: fixed.

- **Found by** an independent tester (a model) of transactions.
- **Symptom:** `node remove --lost` of one node needs no confirmation and loses nothing. Yet transactions were in doubt afterwards, and held their rows until an operator resolved them.
- **Cause:** A leader's election proves that its log is complete, but the log recorded that only in the epoch's entry, which waits for the fence of history. A leader that was elected in between could not repeat the proof, so its epoch might lack entries, and with them decisions.
- **Fix:** The configuration entry that raises the epoch stores the proof. It counts the proven epochs, so a second harmless loss before the epoch's entry keeps it too. The count takes the unused high bits of the epoch's varint, so stored configurations read as unproven, which they were.
- **Rejected:** A bucket entry with the proof, since an election can come between it and the configuration. Reading the proof from an epoch that grew by exactly 1, since earlier releases also chose such numbers without one.
- **Earlier, partial fixes:** Balancing leaves such a leader alone, and a loss beside a rebooted replica, which really has no proof, gets a plan.
- **Tests:** `MinorityLossScenarioTest`.
