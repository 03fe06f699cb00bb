# A cancelled restore started again after an election

Status: fixed.

Found by an independent tester (a model) of the fixes of restores and purges.

**Symptom.** The controller's leader changed between a cancellation and the client's next poll. The request ran again and created the table.

**Cause.** Only the leader's memory had the outcome.

**Fix.** The replicated state has the request ids of the last 1,024 restores that ended with a purge of their copy. A poll of one fails.

**Test.** `PreparingRestoreScenarioTest.cancelledRestoreDoesNotStartAgainAfterElection` failed before the fix. The reproduction passes.

**Cost.** The optional field `endedRequestIds` in version 4 of the controller's state of history.
