# A lost compacted file is not repaired from its inputs

Status: open.

**Found** by an independent tester (a model) of the blob store's fixes. Once the WAL is gone, reads fail on a lost compacted file, although collection has kept its inputs.

**Cause.** The [repair](bug-lost-tiered-file-is-not-repaired.md) reads only hot logs.

**Not attempted.** The inputs' range indexes are collected. Without them, a committed input cannot be told from an upload that was never accepted, and whose changes a forced recovery has replaced.
Collection would have to keep those indexes too. Until then, copy the file from a backup.

**Test.** `DamagedChangelogScenarioTest.compactedFileIsRepairedFromItsInputs` is an expected failure.
