# Import misread extreme nanosecond timestamps and decimal keys, and refused JSON columns

Status: fixed.

- **Found by** independent testers (models), as leads.
- **Symptom:** The least and greatest nanosecond timestamps in UTC, which pandas uses, were stored in the years -290308 and 294247. A Parquet column of the type JSON was refused. `4.00638E+12` was accepted as a `DECIMAL(15,2)` key, so rows could merge.
- **Cause:** DuckDB takes the extreme counts for infinities, and does not convert their unit. Its driver returns JSON as an object of its own. The check of the notation covered only types without decimals.
- **Fix:** The import converts those counts by the file's unit, reads JSON as its text, and refuses a positive exponent in any `DECIMAL` key.
- **Test:** In `ForeignFileTest`, `readsExtremeNanosecondsAndJsonText` and `refusesIntegerInScientificNotation`.
- **Cost:** A decimal key needs all its digits, even if they are zeros.
