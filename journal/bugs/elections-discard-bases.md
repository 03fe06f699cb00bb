# Controller elections discard the bases in progress

Status: fixed.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** If the controller's leader restarts after each upload of a base, no base is committed in a minute. Once the elections end, one is. Meanwhile scans replay more changes, and nothing expires.
- **Cause:** Only the leader's memory knows of a base in progress. Compactions and [collection](elections-prevent-collection.md) are recorded, and continue.
- **Fix:** A worker also offers its finished bases to whichever node leads, for two minutes. A new leader waits 1 s for offers before it starts bases.
- **Test:** `CollectionScenarioTest.electionAfterEachBaseUploadDoesNotStopBases` was an expected failure.
- **Cost:** One more call per task. A new leader may repeat a task that is still running, and refuses the older result if collection has raised its fence meanwhile.
