# A Flink aggregate that starts without a snapshot retracted rows that it never counted

Status: fixed.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A `COUNT(*)` from `latest` has counted a new row. An older row of that group is deleted, and the group leaves the sink although the new row exists.
- **Cause:** The source emits the before-image of every change, also of a row that predates its start. By reading, a start at a time or at an expired `earliest` does the same.
- **Fix:** A split has its start offset. If an aggregate, Top-N or outer join counts the source's rows, it omits the retraction of an earlier version (`RetractionRules`). If that source also feeds a sink directly, no choice is right for both, and the job fails at that change.
- **Other attempts:** Omitting them in every job would stop a copy from deleting rows that an earlier job wrote. The first version read the job's graph when the enumerator was restored, where Flink does not provide it yet.
- **Test:** `UnsafeOptionsIT.aggregateFromLatestCountsOnlyRowsThatChangedSinceAlsoAfterRescaling` fails without the fix. `queryFromLatestThatCountsNothingDeletesOlderRow` guards copies.
- **Cost:** The source's state has version 4. Earlier state has no start offset, so such a job must start again. The [same limits](metadata-filter-loses-retractions.md) apply as to the check of metadata.
