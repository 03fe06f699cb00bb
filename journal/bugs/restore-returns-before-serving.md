# `table restore` returned before the table served

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** The command succeeded and `list-restores` was empty, but lookups failed for as long as the indexes were loading.

**Cause.** The restore ended with its table's entry in the metadata.

**Fix.** The controller records the table as loading until every bucket has reported a leader that serves. Until then it lists the restore as `preparing`, and the call keeps waiting.

**Failed attempt.** The first version relied on the reported voters with an index. Its test passed, but the reproduction did not: before a restored bucket starts its epoch, its empty index is ready.

**Test.** `PreparingRestoreScenarioTest.restoreReturnsOnlyOnceTheIndexesAreLoaded`, which includes an election, and now fails with that first version too. The reproduction passes.

**Cost.** The call waits for as long as a bucket of the new table has no leader.
