# A Flink filter on a metadata column lost retractions

Status: fixed.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** With `WHERE change_offset <> 1`, a row that is inserted at offset 0 and deleted at offset 1 stays in the sink.
- **Cause:** A retraction has the offset and timestamp of its own change, not those of the row that it retracts.
- **Fix:** The enumerator reads the job's operators (`JobOperator`) and traces these columns (`MetadataConsumers`). If a filter, aggregate, join or Top-N depends on them, the job fails before the source emits its first retraction. A lower bound is correct, and stays allowed.
- **Other attempts:** Both were rejected by reading. A refusal in the planner would stop correct jobs on tables with only inserts. A change does not have the timestamp of the row that it replaces, and a temporal join needs that of the change.
- **Test:** `UnsafeOptionsIT.queryThatDependsOnMetadataFailsAtFirstRetraction`, whose first query kept the row before. `queryThatSelectsMetadataOrHasLowerBoundDeletesRow` guards the correct queries.
- **Cost:** Reflection on Flink's coordinator, and a reader waits for one message at its start. The check needs the planner's descriptions in the default tree form, so it does not see DataStream operators.
