# Lost metadata of history was not repaired

Status: fixed.

**Found** by the [promise check](../promise-check.md) (run by a model): after MinIO lost acknowledged uploads in a power loss, tiering stopped on a missing metadata object.

**Cause.** A head, range index, base page or manifest existed only in the blob store, and nothing wrote it again.

**Fix.** Every failed read of metadata is reported. `MetadataRepairer` then checks the newest commit, and [derives](../../docs/operations/history.md#damaged-files) what is lost. A leader that cannot read
the published head commits a successor, from the newest intact commit and the hot logs (`HeadSubstitute`). It does not reuse the name: a node that had cached the lost head would collect by it.

**Rejected.** A second copy in the store is lost in the same power loss. One on the controller's disks costs an fsync per commit, and repairs no existing damage.

**Tests.** In `DamagedChangelogScenarioTest`, `lostManifestIsWrittenAgain` was an expected failure. `metadataIsRepaired`, `rangeIndexesAreRepairedWithoutHotLogs` and
`recentUploadsAreRepairedAfterPowerLoss` cover the other objects.

**Cost.** None without damage. A lost head undoes the compactions, bases, expiry and Iceberg snapshots since the intact commit. Data whose last copy is lost still needs a backup.
