# Import refuses integers and decimals with the encoding BYTE_STREAM_SPLIT

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** A valid Parquet file is refused. No value is wrong.
- **Cause:** DuckDB decodes this encoding only for `FLOAT` and `DOUBLE`.
- **Fix:** DuckDB reads a private copy, in which the pages of those columns are decompressed and have the encoding `PLAIN`.
- **Rejected:** Declaring the columns as `FLOAT` or `DOUBLE` and reinterpreting the bits, which needs no codec but covers no decimal or UUID.
- **Test:** In `ForeignFileTest`, `readsIntegersWithByteStreamSplit` was the expected failure. `readsByteStreamSplitWithEveryCodec` covers both page versions and nulls.
- **Cost:** Such a file needs temporary space for itself and for those columns uncompressed. The command depends on Brotli's Java decoder (100 kB).
