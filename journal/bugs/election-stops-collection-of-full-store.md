# An election stops the collection of a full blob store

Status: fixed.

**Found** by a developer (a model), in the simulator, while fixing [a related bug](full-store-blocks-collection.md).

**Cause.** A new leader of the controller uploads each table's name and newest marker again (`TablePublisher.loadCommit`), and runs no maintenance until that succeeds.

**Fix.** If those uploads fail, collection continues from a marker that can be read and names the published head. It need not be durable, since the controller can write it again. WAL is still deleted only after an upload.

**Test.** `FullStoreCollectionScenarioTest.fullStoreIsCollectedAfterElection` was an expected failure.

**Cost.** One more read after each failed attempt.
