# A Flink filter on a metadata column loses retractions

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** With `WHERE change_offset <> 1`, a row that is inserted at offset 0 and deleted at offset 1 stays in the sink.
- **Cause:** A retraction has the offset and timestamp of its own change, not those of the row that it retracts.
- **Possible fix:** The planner could refuse a filter, grouping or join on these columns in a query that retracts. That is untried.
- **Test:** `UnsafeOptionsIT.filterOnOffsetDeletesRowThatLeavesTheTable` is expected to fail. It has the right rows with a filter that passes both changes.
