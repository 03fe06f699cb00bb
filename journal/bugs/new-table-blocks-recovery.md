# Faults just after a table's creation left buckets down

Status: fixed.

**Found by.** An independent tester (a model) of recovery.

**Symptom.** With one node down and another restarted during a table's creation, the new buckets had no leader. `confirm-disk` did not help, or refused the original disk, which kept all tables down.

**Cause.** Only a process that was older than the table knew that its empty replica had forgotten nothing. A replica in the stored metadata but not in the WAL counted as lost data.

**Fix.** Such a replica no longer stores its recovering mark. Each shard's WAL records the newest table that it has opened (`TableWatermark`); a missing replica of a later table has never taken part, and joins after one election timeout. After a reboot, that holds once the disk is confirmed. A WAL that is new or has lost data gets the record only after a linearizable read of the metadata.

**Tests.** `NewTableScenarioTest` failed before the fix. The reproduction passes in all three modes.

**Cost.** One more record in each WAL, synced for each new table. A replica that an earlier release marked as lost keeps that mark until it has caught up.
