# Joined CSV files with different column orders swapped values

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** The second header became a row, and the rows below it had two columns swapped.
- **Cause:** Only a record with exactly the first header's text counted as a header.
- **Fix:** `RepeatedHeaders` resolves a record's fields as column names. The same columns in the same order are skipped. Others stop the import, because such a record could also be a row.
- **Test:** `ForeignFileTest.refusesRepeatedHeaderInAnotherOrder` fails without the fix. The original case passes on real processes.
- **Cost:** One more name lookup per row; not measured.
