# A scan omitted a column that was added while it was planned

Status: fixed.

- **Found by** an independent tester (a model) of the clients. Build 4e0750cc has it too.
- **Symptom:** A paused node delayed `plan()` while a column was added and written. The end offsets covered those writes, but the rows lacked the column, so neither the scan nor the stream after it had the values.
- **Cause:** `TableScan.plan` fetched the schema before it found the end offsets.
- **Fix:** A scan of all columns fetches the schema again after that.
- **Test:** `ScanIT.includesColumnThatIsAddedAndWrittenDuringPlanning`.
- **Cost:** One more call per plan.
