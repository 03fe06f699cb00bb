# A lost file that could not be repaired hid later ones

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. The store lost an old file, whose WAL was gone, and a recent one. Nothing noticed the recent one before its WAL was gone too.

**Cause.** A reader stops at its first unreadable file, and later files were verified only after a successful [repair](lost-tiered-file-is-not-repaired.md).

**Fix.** A failed repair has them verified too. The task starts at the newest file, so that unrepairable ones do not fill its bounded result.

**Test.** `DamagedChangelogScenarioTest.unrepairableFileCausesRepairOfLaterFiles` fails without the fix. The reproduction passes.

**Cost.** While readers keep failing on such a file, one node repeatedly reads all later ones. The delay between two passes is ten times the last one's duration, and at least 10 s.
