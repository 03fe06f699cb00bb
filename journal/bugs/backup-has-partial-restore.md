# A backup that overlapped a restore held a truncated table

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A table restored from such a backup had 251 of 3,000 rows, without an error.

**Cause.** A restore writes an ordinary marker after each segment that it links, and only its controller knew that those heads are partial.

**Fix.** Such a head says so in its definition (`PartialHeads`), and is neither listed nor restored. The unmarked ones of earlier releases are recognized if they have another name than
their registration, or borrow files without being a restored table. That misses an empty first head, and the copy of a restored table, if they are found by UUID or have their source's name.

**Test.** `ExternalRestoreScenarioTest.backupOfPartlyLinkedRestoreIsNotRestorable` failed before the fix. The reproduction passes.

**Cost.** None. The mark is a table option, so the head's format keeps its version.
