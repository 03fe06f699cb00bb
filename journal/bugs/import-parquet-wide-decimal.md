# Import misread Parquet decimals of over 38 digits

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** 19.99 of type `decimal(40,2)` was stored as 1440431304818179300.00, and distinct keys merged.
- **Cause:** DuckDB reads such a column as `DOUBLE`, and scales it wrongly unless its length is a multiple of 8 bytes.
- **Fix:** DuckDB gets a copy whose footer declares these columns as bytes, which `WideDecimals` decodes exactly. A refusal was rejected, because the file is valid and unambiguous.
- **Test:** `ForeignFileTest.readsDecimalsOfMoreThan38DigitsExactly` fails without the fix. The original case passes on real processes.
- **Cost:** Such a file needs its size in the temporary directory.
