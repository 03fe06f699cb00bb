# Python and Spark returned wrong values from a damaged file

Status: open.

- **Found by** an independent tester (a model) of history and its engines.
- **Symptom:** One flipped bit in a page turned the price 788.93 into 1577.87, with no error.
- **Cause:** Neither engine verifies Parquet's page checksums by default. The Zstandard frames had none, and incompressible chunks were stored raw.
- **Fix:** Python is fixed: it verifies Lodestar's checksums of the footer and of each chunk, in old files too. For other engines, every page is now a Zstandard frame with a checksum. The documented Spark settings also turn on page checksums.
- **Rejected:** The Spark setting alone. Iceberg 1.12 builds Parquet's read options from an empty configuration unless the file is read through Hadoop, so it has no effect on S3.
- **Still open:** Spark does not detect damage to a footer, a page header or an Iceberg manifest, for which those formats have no checksum that it reads. On S3, it does not verify pages that earlier releases wrote, which compaction copies. Its error need not name the file. `lodestar audit` and the Python package detect damage to a data file.
- **Test:** `EngineResultsIT.readsOfDamagedPageFail` and `pythonReadsOfDamagedFooterFail` fail without the fix. `sparkLosesNoRowToDamagedFooter` is the expected failure. In the original case, all three readers now fail.
- **Cost:** Incompressible columns go through Zstandard too, and each page gains 4 bytes and a hash. The time was not measured.
