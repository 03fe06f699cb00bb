# Streams with different bucket sets exhausted every heap

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** 40 jobs that each split 48 buckets in their own way ended all three nodes with `OutOfMemoryError` at 1 GiB.
- **Cause:** A publication of up to 32 MiB was encoded once per distinct bucket set, and all blocks were held until the last was complete.
- **Fix:** `EncoderPool` splits a publication into groups of 8 MiB, and starts one only while less than that is being encoded. Finished blocks go to the budgeted cache.
- **Test:** `EncoderPoolTest` fails without the fix. In the original case on real processes no node exits any more.
- **Cost:** The blocks of a publication above 8 MiB no longer share one socket write per reader. The CPU time still grows with the number of bucket sets.
