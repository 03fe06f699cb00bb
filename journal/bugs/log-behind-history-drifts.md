# A log that ended below history took writes at tiered offsets, and lost them

Status: fixed. What remains without a readable blob store is part of [restored-disks-lose-writes](restored-disks-lose-writes.md).

- **Found by** an independent tester (a model) of recovery.
- **Symptom:** A copy of the data directories took writes and tiered them, and then the older directories ran: after `node confirm-disk --force`, at another path, or after a reboot. New writes reused the tiered offsets, counted as tiered, and left the changelog with the WAL. Lookups and scans differed permanently, and only `audit` noticed.
- **Cause:** A replica accepted any tiered offset. Only an epoch after `node remove --lost` compared the log with history.
- **Fix:** The tiered offsets now come with the timestamp of history's last change and its last epoch, and `HistoryGuard` compares them with the log.
  - A replica tiers only after its log has matched, and counts no differing change as tiered. A follower that is behind history cannot compare; it counts its changes as tiered unless its last entry is later than history's, because a full follower must cut its log to catch up.
  - A restarted node reads each table's head at once, and its leaders take no write until that read has ended or failed, or for 5 s.
  - A leader whose log is behind history or differs from it refuses writes and lookups, and `node list` says why. `node confirm-disk --force` then makes it commit a configuration with a new epoch, which continues from history as after a declared loss.
- **Rejected:** An automatic epoch. The newer disks may still exist with untiered writes, and the older ones may have taken writes during a blob outage; an epoch discards both. A comparison of checksums, since a repaired range may lack one, and a false conflict stops a healthy bucket.
- **Limits, by reading:** Two logs whose changes at history's last offset have the same microsecond count as equal. A table that has already drifted is not repaired; `audit` finds it.
- **Test:** `LogBehindHistoryScenarioTest`.
- **Cost:** After a start, writes wait for up to one tiering tick (1 s) and a read of the blob store. Each node reads each table's marker and head once per start, and the head on each poll while the controller is down. A replica reads up to 256 KiB of its log for each commit until history has a change that it applied since. The answer with the tiered offsets has two more numbers per bucket.
