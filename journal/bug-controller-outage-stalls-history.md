# History is not published without a controller majority

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A bucket acknowledges a write while the controller has no majority. After five minutes, history still lacks it.
- **Cause:** Only the controller's leader commits history.
- **Possible fix:** Bucket leaders would have to publish their files by themselves, and readers would have to find those outside the table's commits. That is untried.
- **Test:** `OpenBugScenarioTest.historyIsPublishedWithoutControllerMajority` is expected to fail.
