# A restored table stayed down after a restart in a blob outage

Status: fixed.

- **Found by** an independent tester (a model), twice.
- **Symptom:** All nodes were killed 20 s after a restore, and restarted during a blob outage. The restored table served nothing until the outage ended. So did a table whose replicas had all been rebuilt from history.
- **Cause:** Rows that a rebuild took from history or into the write buffer are in no hot log, and nothing flushed them. By reading, the same held for the replay after a copy from peers: the log could be cut up to the installation, which is beyond the copy's offset.
- **Fix:** Every recovery of an index ends with a flush, and the replica is ready only after it. Meanwhile the index pins its log. If a flush fails, as on a full disk, the replica serves without it, as before.
- **Rejected:** A flush that nothing awaits. A restore would return, and a replaced node would count as ready, before the index is durable.
- **Tests:** `RebuiltIndexScenarioTest.restoredTableServesAfterRestartInBlobOutage` and `rebuiltIndexesServeAfterRestartInBlobOutage` fail without the fix. `restoredTableServesAlthoughFlushesFail` guards the exception.
- **Cost:** A rebuilt replica is ready later by one flush of its shard. Rebuilds that end together share it. The time was not measured.
