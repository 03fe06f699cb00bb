# A small Parquet file exhausted the heap of import

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** A file of 1.8 MB with repeated long strings failed with "Java heap space".
- **Cause:** Pages were sized by the footer, which counts a dictionary's entry once.
- **Fix:** DuckDB measures each page's decoded size first, and a page above 8 MiB is shortened. Ignored columns are no longer fetched. Sizing by the previous page was rejected, since it fails where long values follow short ones.
- **Test:** `ForeignFileTest.readsRepeatedLargeValuesInSmallPages` fails without the fix. The original case passes on real processes.
- **Cost:** DuckDB decodes string columns twice; not measured.
