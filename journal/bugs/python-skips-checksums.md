# Python and Spark returned wrong values from a damaged file

Status: ended by [the Spark jar](../spark-jar.md), which replaces the fixes and tests below where they concern Spark.

- **Found by** an independent tester (a model) of history and its engines.
- **Symptom:** One flipped bit in a page turned the price 788.93 into 1577.87, with no error.
- **Cause:** Neither engine verifies Parquet's page checksums by default. The Zstandard frames had none, and incompressible chunks were stored raw.
- **Fix:** Python is fixed: it verifies Lodestar's checksums of the footer and of each chunk, in old files too. One flipped bit in a manifest or a manifest list made it return no rows (3 of 666 flips), so those now have a checksum in their Avro header, which Python and `audit` verify. For other engines, every page is now a Zstandard frame with a checksum. The documented Spark settings also turn on page checksums.
- **Rejected:** The Spark setting alone. Iceberg 1.12 builds Parquet's read options from an empty configuration unless the file is read through Hadoop, so it has no effect on S3. A Zstandard codec for manifests: its checksum omits Avro's record count, which 2 of those 3 flips hit. Verifying footers in the catalog: every load would read every file, and Spark reads them again later.
- **Still open:** Spark does not detect damage to a footer, a page header or an Iceberg manifest, for which those formats have no checksum that it reads; that needs a `FileIO` in a jar for Spark. Python cannot verify the manifests of earlier releases. On S3, it does not verify pages that earlier releases wrote, which compaction copies. Its error need not name the file. `lodestar audit` and the Python package detect damage to a data file.
- **Test:** `EngineResultsIT.readsOfDamagedPageFail` and `pythonReadsOfDamagedFooterFail` fail without the fix. `pythonReadsOfDamagedManifestFail` covers manifests. `sparkLosesNoRowToDamagedFooter` is the expected failure. In the original case, all three readers now fail.
- **Cost:** Incompressible columns go through Zstandard too, and each page gains 4 bytes and a hash. The time was not measured. A manifest grows by 25 bytes, and is built in memory.
