# A write whose condition failed is in the table after a declared loss

Status: reclassified as inherent; the plan of a declared loss lists the write.

An independent tester (a model) who checked recorded requests against the promises found it. An isolated leader logs a conditional write. The client retries it on the new leader, where the condition fails.
That majority is declared lost, and the survivor's log, with the write, becomes the table.

## Why it stays

The survivor's disk is the same in a second case: its entry reached the others, only their answers were dropped, and the new leader acknowledged the retry as applied.
Discarding the tail would lose that write although a survivor holds it, and only the lost nodes knew which case it was. Where history shows that the tail was replaced, the survivor already discards it.
The client could report every failed condition after a failover as an unknown outcome, but that would break the promise that a retry gets the original result, in every failover and without any loss.

Checked again: to hold in both cases, the table would have to keep the write in one and lack it in the other, from the same disk and blob store. Only the client saw the difference, and it may have ended.
Delaying the answer until all replicas have the failed attempt would close it, but no conditional write could then be refused while one node is down.

After a lost majority, check the rows of conditional writes from the time of the fault.

## Outcome

The write still takes effect, but the plan lists its offset and key before the operator confirms it; see [declared loss](../declared-loss.md). `LostMajorityScenarioTest.planListsTheWriteWhoseConditionFailedOnTheLostMajority` tests it.
