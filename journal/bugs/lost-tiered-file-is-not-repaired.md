# A lost changelog file was not repaired from the WAL

Status: fixed.

**Found** by the [promise check](../promise-check.md) (run by a model): MinIO lost acknowledged uploads in a power loss, and scans failed on a missing file whose changes the WAL still had.

**Cause.** Only bases had a repair.

**Fix.** A client's scan or stream, an audit, a rebuild or a maintenance task reports a file that it cannot read. A node first confirms a client's report. The controller has a
replica write each of the file's ranges from its hot log, and commits them if their offsets and timestamps equal the original's. It then has all later files verified, since
a reader stops at the first. A file is repaired only if each of its ranges is still in some hot log. [Lost metadata](lost-metadata-is-not-repaired.md) has its own repair.

**Tests.** `DamagedChangelogScenarioTest.clientReadCausesRepair`, `compactionCausesRepair` and `auditReportsFilesBelowNewestBaseAndCausesTheirRepair` fail without the fix.
The power loss was not repeated; the [audit's reproduction](audit-skips-history-files.md) shows a repair on real processes.
`AuditScenarioTest.unreadableHistoryIsFailureAndNoDifference` now fails uploads, so that its damage lasts.

**Cost.** A repair aborts the file's compaction, and leaves one file per bucket until the next.
