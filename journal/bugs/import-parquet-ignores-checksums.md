# Import stored values from a damaged Parquet page

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** With one flipped bit, 788.93 was stored as 1577.86.
- **Cause:** DuckDB ignores page checksums.
- **Fix:** `ParquetChecksums` verifies every page that has one, before the first row.
- **Test:** `ForeignFileTest.refusesPageThatFailsItsChecksum` fails without the fix. The original case passes on real processes.
- **Cost:** One more read of the page headers, and of the pages that have checksums.
