# A Flink aggregate that starts without a snapshot retracts rows that it never counted

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A `COUNT(*)` from `latest` has counted a new row. An older row of that group is deleted, and the group leaves the sink although the new row exists.
- **Cause:** The source emits the before-image of every change, also of a row that predates its start. By reading, a start at a time or at an expired `earliest` does the same.
- **Possible fix:** The source could omit the retraction of a version below its start offset, or the planner could refuse such an aggregate. Both are untried.
- **Test:** `UnsafeOptionsIT.aggregateFromLatestKeepsGroupOfExistingRow` is expected to fail. It has the right groups with `snapshot`.
