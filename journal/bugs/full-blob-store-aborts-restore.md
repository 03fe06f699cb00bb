# A blob store that refused writes aborted a restore

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Three seconds of a full store ended a preparing restore, purged its copy and released its pin.

**Cause.** The test for an outage only read the store's identity, so each failed write counted as one of three attempts.

**Fix.** The default is reversed: a restore [retries every failure](restart-aborts-restore.md), except those that `DamagedObjects` recognizes as a missing or damaged object.
A worker whose task fails also tests a write, so that the controller avoids a node that can only read. A write test alone would not do, since an empty object can fit where a file does not.

**Test.** `PreparingRestoreScenarioTest.restoreWaitsWhileStoreRefusesWrites` failed before the fix. The reproduction passes.

**Cost.** A permanent failure of an unknown kind is retried every second until the operator cancels the restore.
