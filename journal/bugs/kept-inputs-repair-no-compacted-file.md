# A lost compacted file was not repaired from its inputs

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. Once the WAL was gone, reads failed on a lost compacted file, although collection had kept its inputs.

**Cause.** The [repair](lost-tiered-file-is-not-repaired.md) read only hot logs. The inputs' range indexes were collected, so an input could not be told from an upload that was never accepted.

**Fix.** A compacted file's stamp is the commit that started its compaction. Collection keeps that commit's marker, head and range indexes with the inputs, and `RecompactionTask` reads them.

**Test.** `DamagedChangelogScenarioTest.compactedFileIsRepairedFromItsInputs` was an expected failure.

**Cost.** Collection holds the names of old heads and range indexes in memory until it has looked for the compacted files.
