# An asynchronous lookup join reorders a key's changes when it is rescaled

Status: open.

- **Found by** the random query test of the Flink connector.
- **Symptom:** With `lookup.async`, a savepoint with lookups in flight is resumed with a higher parallelism. The sink ends with an earlier value of the key than the source has.
- **Cause:** Flink redistributes the lookups in flight without regard to their keys.
- **Possible fix:** The join could fail a job that restores lookups in flight with another parallelism. That is untried.
- **Test:** `RetractionIT.rescalingDuringAsynchronousLookupKeepsOrderOfChanges` is expected to fail. `rescalingDuringDelayedLookupKeepsOrderOfChanges` covers the synchronous default.
