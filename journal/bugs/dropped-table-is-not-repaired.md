# A dropped table that had lost a marker or a range index could not be restored

Status: fixed.

**Found** by an independent tester (a model) of the operator's tools. Each restore failed, although the head, the manifests and the data files were intact. The same held for a base page, and for the indexes and pages of a lost cluster's table.

**Cause.** A repair is a commit, and only tables with replicas take commits. The controller kept the number of a dropped table's changes, but not its head.

**Fix.** The controller keeps the name of the final head, from which a restore or `list-restorable` writes the marker again (`FinalMarkerRepairer`). A restore derives lost range indexes and base pages in memory
(`RestoreSourceStore`). It does not upload them, since the source may belong to another cluster, and a derived page lacks some bases. For that reason a restore also ends if a later attempt finds other earliest offsets.

**Not repairable.** A lost final head, or an index together with its manifest, needs the hot logs, which a dropped table no longer has. The restore fails rather than return an earlier state.
A table that an earlier build dropped has no recorded head, which needed [another fix](earlier-drop-has-no-marker-repair.md).

**Tests.** `DamagedDropScenarioTest` and `DamagedSourceTest` fail without the fix, except `lostRangeIndexWithoutManifestIsNamed`, which guards the refusal. `OutdatedBlobStoreScenarioTest` expected a refusal without the newest markers;
it now deletes the heads too. The reproduction passes.

**Cost.** One more field per dropped table in the controller's state of history, still version 4, and one more read per dropped table in a listing or a restore.
