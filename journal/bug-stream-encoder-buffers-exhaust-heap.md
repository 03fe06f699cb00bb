# A stream's column buffers exhaust the heap

Status: open.

- **Found by** an independent tester (a model) of the core.
- **Trigger:** A stream reads 900 columns with values of 200 kB, from nodes with 512 MiB.
- **Symptom:** The heap is exhausted.
- **Cause:** By reading, `BlockEncoder` keeps up to 256 KiB in each buffer of each column. `BlockCursor` trims in the same way.
- **Test:** None yet.
