# The audit passed with damage that failed every restore

Status: fixed.

**Found** by an independent tester (a model) of the operator's tools. One bit flipped in a bucket's earliest base, in a part that scans skip. `audit` exited with 0, and
`table restore` failed with "this base cannot be recomputed", although all rows were readable. Its lead held too: the audit skipped expired changes in files that restores and compactions copy whole.

**Cause.** `ColumnAudit` only requested the recomputation of a damaged base, which needs expired changes for the earliest one. It verified the changelog from the earliest offset on.

**Fix.** A repair or a restore writes the earliest base again from its own rows, if they pass their checksums. It reads them once before it writes, so that the repeated repair of a lost base leaves no partial files.
Damage in that base fails the audit until it is repaired. The audit verifies the changelog from the first stored offset on. A damaged file with expired changes is repaired like any other, from the WAL or a backup.

**Tests.** Both of `ExpiredDamageScenarioTest` and `DamagedSourceTest.earliestBaseIsRewrittenIfItsRowsAreReadable` fail without the fix. The reproduction passes.

**Cost.** A full audit also reads the expired changes of the retained segments.
