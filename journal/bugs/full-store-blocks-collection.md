# Collection could not free a full blob store

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. After 8 plan lifetimes all garbage remained, and nothing was tiered. No release had the bug.

**Cause.** The [fix for incomplete listings](incomplete-listing-hides-history.md) uploaded `fence` before any deletion.

**Fix.** Only markers need that object. The task deletes all other garbage first, and leaves the markers to a later cycle if the upload still fails. Failing the task instead
would keep the cycle at its fence, away from newer garbage. [An election](election-stops-collection-of-full-store.md) also stopped the collection of a full store.

**Test.** `FullStoreCollectionScenarioTest.fullStoreIsCollectedExceptForMarkers` fails without the fix. The reproduction passes.

**Cost.** After a failed upload, old markers stay until a cycle follows the table's next commit.
