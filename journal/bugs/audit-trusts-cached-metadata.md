# The audit trusted cached metadata

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. With every head, range index or base page zeroed or deleted, `audit` exited with 0 until a restart.

**Cause.** The audit read metadata through the node's cache.

**Fix.** In a full audit, `MetadataAudit` reads the newest marker, its head, the range indexes and the bucket's base page from the store. With bucket 0 it also looks for Iceberg's objects.
[Damage that only outside engines see](audit-skips-data-of-outside-engines.md) was a separate bug.

**Test.** `DamagedChangelogScenarioTest.auditReportsLostMetadataThatIsCached` fails without the fix. The reproduction passes.

**Cost.** A full audit downloads every range index once per bucket, which grows with the square of the bucket count. It was not measured.
