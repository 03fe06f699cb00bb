# After a blob store was moved, outside engines failed on older files

Status: fixed.

Found by the developers, who had documented it as a limit.

**Cause.** Iceberg's manifests have absolute locations, and a commit rewrites only those that it changes.

**Fix.** When a controller leader first reads a table, it compares the location in its `metadata.json` with the current one. If they differ, its first commit rewrites every manifest from the range indexes and base pages.
A table that an earlier release has committed to after its move is not detected; `table restore` repairs it.

**Tests.** `MovedStoreTest` plans all three Iceberg tables at a new location with Iceberg's library, and `MovedStoreScenarioTest` shows that the controller makes that commit. The latter fails without the detection. No engine was run on a moved store.

**Cost.** One read per table and election. Tiering waits for the rewrite, which drops the earlier Iceberg snapshots.
