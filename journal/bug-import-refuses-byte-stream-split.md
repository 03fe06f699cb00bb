# Import refuses integers and decimals with the encoding BYTE_STREAM_SPLIT

Status: open.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** A valid Parquet file is refused. No value is wrong.
- **Cause:** DuckDB decodes this encoding only for `FLOAT` and `DOUBLE`.
- **Change:** The import refuses before the first row, and names the column.
- **Possible fix, not attempted:** Transcode those pages in a temporary copy, which needs every compression codec.
- **Workaround:** Write the file with another encoding.
- **Test:** `ForeignFileTest.readsIntegersWithByteStreamSplit` is the expected failure.
