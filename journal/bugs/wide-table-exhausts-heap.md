# Tiering a wide table exhausted the heap

Status: fixed.

**Found by** two independent testers (models), of history and of the limits. A node with 512 MiB acknowledged 60,000 rows of 1,000 columns in 400 buckets, ran out of memory
while it tiered them, and did so again after each restart.

**Cause.** The writer kept 0.9 MB of Thrift objects per row group until the file ended, and each bucket made a row group. No pool covers open files.

**Fix.** A file has [at most 32,768 chunks](wide-table-footer-unreadable.md), which take about 15 MB. The default of `tiering.threads`, the number of open files, is at most
one per 256 MiB of heap, and at least 2. It followed the cores alone.

**Test.** `WideTableScenarioTest.tieringEndsFileWhoseFooterIsFull` fails without the fix.

**Reruns.** Both reproductions pass. On the directory on which build 4e0750cc had exited three times, this build with 512 MiB tiered the backlog within 16 s of its start, into two files with footers
below 3 MB. `scan` and `changes` returned all 60,000 rows.

**Cost.** A node with many cores and less than 2 GiB of heap writes fewer files at once. Open files are bounded, but remain outside `memory.budget`.
