# Lost metadata of history is not repaired

Status: open.

**Found** by the [promise check](promise-check.md) (run by a model): after MinIO lost acknowledged uploads in a power loss, tiering stopped on a missing metadata object.

**Cause.** A head, range index, base page or manifest exists only in the blob store, and nothing writes it again.

**Not attempted.** [Changelog files](bug-lost-tiered-file-is-not-repaired.md), bases and the newest marker are repaired. A manifest could be derived from its range index. A lost
index or head would need a commit that rebuilds a segment from the WAL without reading its parent. Until then, copy the object from a backup.

**Test.** `DamagedChangelogScenarioTest.lostManifestIsWrittenAgain` is an expected failure.
