# An empty listing hid a table's history

Status: fixed.

**Found** by an independent tester (a model) of the formats. After a few seconds of empty listings, `NAME@tiered` had 0 of 80 rows, and still had 30 s later.

**Cause.** Without a listed marker, the search probed upward from 0 and stopped at the first collected one. The node then cached "no commit yet".

**Fix.** Before collection deletes markers, it writes the sequence of one that stays to `tables/UUID/fence`, and the search starts there at the latest. A controller leader
writes it for tables that earlier releases collected. A node also lists again whenever it knows no marker, or its known marker is gone.
Asking the controller for a lower bound was rejected: cold reads must work without it, and it does not know another cluster's tables.

**Tests.** `DamagedHistoryTest.emptyListingHidesNoCommitAfterCollection` and `MarkerTrackerTest.listsAgainIfTheKnownMarkerWasCollected` fail without the fix. The reproduction passes.

**Cost.** Two requests beside each listing of markers, and one more for a plan of a table without a new commit.
