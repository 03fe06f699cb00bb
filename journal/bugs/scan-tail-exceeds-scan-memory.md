# A scan exceeded its memory when its newest changes were tiered meanwhile

Status: fixed.

- **Found by** CI: `LargeRowsIT` failed once, with an `OutOfMemoryError` on a node that served an HTTP scan.
- **Cause:** A scan reads the changes that its plan lacks through a stream. If they are tiered by then, that stream read history with four workers and a queue of 16 MiB, whatever the scan's memory. Heap dumps of that phase showed 70 MiB there, beside the scan's own state, for a scan that was charged 60 MiB in all. With S3, prefetching adds up to 64 MiB.
- **Fix:** `ReadAhead` sizes that stream's workers and queue from the scan's memory. This also covers the scans of `lodestar scan`, `sql` and Flink.
- **Wrong guess:** The first dumps were of the test's write phases. They hold about 170 MiB, but each part is bounded.
- **Test:** `ScanTailMemoryIT` allows 40 MiB per scan. It measured 50 MiB at its first step without the fix, and at most 28 MiB with it. `LargeRowsIT` is unchanged. Its failure did not recur in six runs before the fix either, so the dumps are the evidence for the cause.
- **Cost:** A scan with less than 182 MiB reads such changes with one thread instead of four, and a larger one with two. The time was not measured.
