# Declaring a majority lost drops the writes that only it held

Status: reclassified as inherent; it is in the fault model.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** After `node remove --lost` of both replicas that acknowledged an untiered write, a lookup returns the earlier row. A change to a table that neither a survivor nor history has seen is undone likewise.
- **Cause:** A write is acknowledged once a majority has it.
- **Why no fix is possible:** No copy of the write exists. The survivor cannot tell which keys changed, so the only alternative is to refuse the whole bucket forever, which is the state that the operator ends with the command.

## Outcome

The command now prints the offsets from which writes may be lost, and changes nothing until that plan is confirmed; see [declared loss](../declared-loss.md). `LostMajorityScenarioTest.planNamesTheOffsetFromWhichWritesAreLost` tests it.
