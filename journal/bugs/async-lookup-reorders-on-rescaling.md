# An asynchronous lookup join reorders a key's changes when it is rescaled

Status: fixed. Outcome: refused.

A Lodestar sink refuses an asynchronous operator on updates (`RetractionIT.asynchronousLookupOfUpdatesIsRefused`). The reordering of inserts, and of rows for another connector's sink, is reclassified as the engine's own: `EngineBehaviorIT.rescalingReordersAsynchronousCallsOfOneKey` shows it without a Lodestar table.

The rest of this file describes release 0.3.0.

- **Found by** the random query test of the Flink connector.
- **Symptom:** With `lookup.async`, a savepoint with lookups in flight is resumed with a higher parallelism. The sink ends with an earlier value of the key than the source has.
- **Cause:** Flink redistributes the lookups in flight without regard to their keys.
- **Partial fix:** The join stores its parallelism, and fails at its start if a rescaling has redistributed updates or deletes. The same parallelism, or 1, resumes.
- **What remains:** If only inserts are in flight, a later update can overtake one. The join cannot tell that from an input with only inserts, which must keep running. An earlier release's savepoint has no parallelism.
- **Test:** `RetractionIT.rescalingDuringAsynchronousLookupOfUpdatesIsRefused` covers the fix, and `updateAfterRescalingDoesNotOvertakeInsertInFlight` is expected to fail. `rescalingDuringDelayedLookupKeepsOrderOfChanges` covers the synchronous default.
