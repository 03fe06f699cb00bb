# A table restored from another cluster lost its history

Status: fixed.

Found by an independent tester (a model) of recovery.

**Symptom.** While the table borrowed files, the source's cluster purged them, expired them, or compacted them after an added column. The restore never completed, and the health showed nothing.

**Cause.** Pins existed only in the restoring cluster's controller.

**Fix.** The restore writes a pin into the source's directory, which that cluster's collection and purges honor; `ExternalPins` has the argument for the order of the steps.
A cluster also keeps the pins of a table that is itself pinned, since the restore may borrow what that table borrowed. A failing restore is a health problem.

**Rejected.** Rewriting the source's newer files without the added column covers neither a purge nor retention. A pin that expires would lose the history whenever the restoring cluster is down for longer.

**Tests.** The three cases of `ExternalRestoreScenarioTest.sourceClusterKeepsBorrowedFilesUntilTheyAreCopied` failed before the fix. The reproduction waits for the source to delete the files, and so ends with a timeout of its harness.
Changed to wait 70 s instead, it passes with an added column and with a purge.

**Cost.** The pin of a cluster that is gone keeps one head's files until an operator deletes it. An idle source collects them only with its next commit. Each collection makes one more request.
A restore that build 4e0750cc started gets no pin; if it has lost files, restore the source again.
