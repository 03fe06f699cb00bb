# Import takes a later header with a numeric name for a row

Status: fixed.

- **Found by** a developer (a model), as a lead from reading [an earlier fix](import-later-header-with-other-columns.md), which caused it. No release has it.
- **Symptom:** With `--ignore-unknown-columns`, `id,brand,name,2024,stock` below the header `id,name,brand,stock,2024` became a row, and the rows after it had swapped values. The exit code was 0.
- **Cause:** Any number in a column that is no string marked a record as data.
- **Fix:** A number outweighs only two names that are not all of the columns and not in a key's field, as in `7,id,name`, and only if the first header does not have it.
- **Test:** `ForeignFileTest.refusesLaterHeaderWithNumericName`. The original case now stops at the second header on real processes.
- **Cost:** In every row, a field that starts like a column name is looked up. Looking up all fields took 30% more CPU in a dry run. A row with a number and three column names needs `--single-header`.
