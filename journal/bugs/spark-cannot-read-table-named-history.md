# Spark could not read a table with the name of a metadata table

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** Queries of `history`, `files`, `entries`, `snapshots` and `NAME_changelog.snapshots` failed with `NoSuchNamespaceException`.
- **Cause:** Iceberg tries both meanings of such a name, and continues only after `NoSuchTableException`.
- **Fix:** The load of a table or view in another namespace gets `NoSuchTableException` or `NoSuchViewException`.
- **Test:** `EngineResultsIT.sparkReadsTableWithTheNameOfMetadataTable` fails without the fix. The original case passes on real processes.
- **Cost:** None.
