# An election stops the collection of a full blob store

Status: open.

**Found** by a developer (a model), in the simulator, while fixing [a related bug](bug-full-store-blocks-collection.md).

**Cause.** A new leader of the controller uploads each table's name and newest marker again (`TablePublisher.loadCommit`), and runs no maintenance until that succeeds.

**Not attempted.** Those uploads also repair a missing object, and make one durable whose earlier upload failed halfway, so they cannot just be skipped.
Collection would need its own evidence of a marked commit. Until then, free a few KiB of the store.

**Test.** `FullStoreCollectionScenarioTest.fullStoreIsCollectedAfterElection` is an expected failure.
