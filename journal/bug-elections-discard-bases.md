# Controller elections discard the bases in progress

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** If the controller's leader restarts after each upload of a base, no base is committed in a minute. Once the elections end, one is. Meanwhile scans replay more changes, and nothing expires.
- **Cause:** Only the leader's memory knows of a base in progress. Compactions and [collection](bug-elections-prevent-collection.md) are recorded, and continue.
- **Possible fix:** Record started bases in the head, as compactions are, so that the next leader gets their stored results. That is untried.
- **Test:** `CollectionScenarioTest.electionAfterEachBaseUploadDoesNotStopBases` is expected to fail.
