# A bucket stayed without a leader after its majority was declared lost

Status: fixed.

**Found by.** The simulator, in seeds 9604890 and 31010995 on build 4e0750cc.

**Symptom.** The survivor had no log of the bucket, and started none.

**Cause.** In both seeds, a trace showed that the survivor was killed after it had stored the table's metadata, and before its WAL had the empty replica. After the restart the replica counted as lost data, which may not start a log. The revived table, suspected at first, was not the cause.

**Fix.** That of [faults after a table's creation](new-table-blocks-recovery.md), with its cost.

**Tests.** `NewTableScenarioTest.survivorWithoutTheReplicaStartsNewLogAfterMajorityIsLost` failed before the fix. The seeds have other schedules now.
