# The audit called destroyed history equal

Status: fixed.

**Found** by an independent tester (a model) of the operator's tools. With every changelog file overwritten by zeros, `audit` exited with 0.

**Cause.** The replay prefers the hot log, and the history view read only the newest base and later changes. Nothing read the files between, or the older bases.

**Fix.** Without `--from-newest-base`, `HistoryAudit` also replays the files whose changes the hot log has, and compares the scan at each base with the stream.

**Tests.** `DamagedChangelogScenarioTest.auditReportsFilesBelowNewestBaseAndCausesTheirRepair` and `auditCausesRepairOfOlderBase` fail without the fix.
The reproduction still exits with 1: it runs a failing scan first, which now has the file [repaired](lost-tiered-file-is-not-repaired.md), so the audit rightly succeeds.
With the two commands swapped, the audit reports history as `unavailable` and exits with 1, and a scan 5 s later succeeds.

**Cost.** A full audit reads up to 32 more bases per bucket, and the hot log's tiered changes twice.
