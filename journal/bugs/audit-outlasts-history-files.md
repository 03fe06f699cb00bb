# A long audit failed on a collected file

Status: fixed.

**Found** by an independent tester (a model) of the server. An audit that outlasted compaction and collection reported a healthy table's file as missing.

**Cause.** The replay listed the files of its whole range once. Index rebuilds use the same code, and the audit's scans had the same mistake.

**Fix.** After an unreadable file, the replay continues from the newest head at its next offset, and a scan at its next version. A second failure of the same file ends the read.

**Test.** `DamagedChangelogScenarioTest.auditContinuesAfterItsFilesAreCollected` fails without the fix. The reproduction passes.

**Cost.** A file that is really damaged is read twice.
