# Damaged metadata made a node delete intact replicas

Status: fixed.

- **Found by** an independent tester (a model) of the server.
- **Symptom:** After one bit flipped in a node's `metadata` file, a bucket with one replica that had moved there stayed without a leader, and 24 of 200 acknowledged rows were gone.
- **Cause:** The valid prefix of the file is an older placement. The node deleted each replica, and the controller's log, that this placement lacked. Likewise, `Files.exists` turned an I/O error into "absent", for which an index's files are deleted.
- **Fix:** A second file, `metadata-version`, holds the highest version ever stored. While the metadata is older, or that file is unreadable, only the replicas of removed tables are deleted. `LocalDisk.exists` throws on errors. Two simpler designs were rejected by reading: always waiting for the controller would withhold the tombstones that the controller's own recovery can need, and a flag in memory would not survive a second restart.
- **Test:** `DamagedMetadataScenarioTest` and `LocalDiskTest` fail without the fix. The original case on real processes now finds 200 of 200 rows.
- **Cost:** One more fsync per change of the metadata. After the upgrade, a node keeps replicas that moved away until it has reached the controller once.
