# A replica silently loses idempotency keys after damage and a second restart

Status: fixed.

The simulator found it, with the seeds 9629358 and 31002659 on build 4e0750cc: "key 31 became unknown although its entry survived".

## Cause

Neither the failed condition nor the declared loss was the cause. Logging on that build showed the same sequence in both seeds:

1. Damage cut the last key blocks from a WAL. The replica saw that its index state named them, cleared the index in memory, and replayed its log.
2. The replay stored the oldest keys again, under the numbers of the lost blocks.
3. The node was killed before its next flush. The old state now passed the check, and loaded blocks that ended at the entries 32, 35, 6, 9, 14, 18 and 55.

The keys in between were gone. After a declared loss that gives an unknown outcome; without one, this replica would apply a repetition twice once it leads.

## Fix

After such a loss, the replica requests a flush and stores no block until the new state is durable. Treating blocks in the wrong order as damage was rejected: a snapshot may have spread them to all replicas, which would then all discard their logs.
Keys that were lost this way cannot be recovered, and would have expired after `session.timeout`.

`KeyScenarioTest.indexThatNamesLostKeyBlocksIsNotAcceptedAtTheNextRestart` fails on build 4e0750cc. The seeds take other paths on later builds, so they show nothing there.

**Cost.** One more flush of the index after such damage, during which the keys wait in memory. It was not measured.
