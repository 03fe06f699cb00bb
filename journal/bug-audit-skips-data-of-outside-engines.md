# The audit misses damage that only outside engines read

Status: open.

**Found** by an independent tester (a model) of the blob store's fixes. `audit` exits with 0 although a changelog file's `_bucket` column is damaged. The same holds for an Iceberg manifest.

**Cause.** The audit reads history as Lodestar's scans and streams do, which need neither. It only [looks for](bug-audit-trusts-cached-metadata.md) Iceberg's objects.

**Not attempted.** `TableStore.verifyFile` checks every column, but the audit runs per bucket, and a file has many. The fix needs one pass per table that survives compaction and collection.
Until then, read the Iceberg tables with an outside engine, and replace a file that it fails on from a backup.

**Tests.** `DamagedChangelogScenarioTest.auditReportsDamagedBucketColumn` and `auditReportsDamagedManifest` are expected failures.
