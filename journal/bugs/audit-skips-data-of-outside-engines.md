# The audit missed damage that only outside engines read

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. `audit` exited with 0 although a changelog file's `_bucket` column or an Iceberg manifest was damaged.

**Cause.** The audit read history as Lodestar's scans and streams do, which need neither.

**Fix.** In a full audit, `ColumnAudit` verifies all columns of the bucket's row groups and bases. With bucket 0, `MetadataChecker` compares the entries of manifests and manifest lists with the commit,
since Avro has no checksums, and parses each `metadata.json`. Damage is then [repaired](lost-metadata-is-not-repaired.md).

**Tests.** `DamagedChangelogScenarioTest.auditReportsDamagedBucketColumn` and `auditReportsDamagedManifest` were expected failures. The second now audits bucket 0.

**Cost.** A full audit downloads history twice.
