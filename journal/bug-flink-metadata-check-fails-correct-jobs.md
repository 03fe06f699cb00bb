# The check of metadata columns fails correct jobs

Status: open.

- **Found by** an independent tester (a model) of the Flink fixes.
- **Trigger:** A Flink query uses the metadata `timestamp` in a lower bound such as `YEAR(t) >= 2020`, or selects it through two joins.
- **Symptom:** The job fails at its first retraction.
- **Cause:** `MetadataConsumers` is too strict. This is a regression of 25a91908.
- **Test:** `UnsafeOptionsIT.lowerBoundOnYearOfTimestampDeletesRow`.
