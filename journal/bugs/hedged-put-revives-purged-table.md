# A delayed upload revived a purged table

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Abandoned attempts of a marker's upload reached S3 after the purge. `list-restorable` failed, and the purged table made its name ambiguous.

**Cause.** The absence of markers was the store's only record of a purge.

**Fix.** A purge also writes `clusters/purges/UUID`, which stays until the files are deleted. Filtering by the controller's list of purged tables would leave other clusters to restore the old state.
A failure to write that object is only logged, so that a purge can free a full store.

**Test.** `ExternalRestoreScenarioTest.markerThatArrivesAfterThePurgeRevivesNoTable` failed before the fix. The reproduction passes.

**Cost.** One more request per table in a listing.
