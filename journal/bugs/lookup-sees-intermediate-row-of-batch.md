# A lookup could return an intermediate row of a batch

Status: fixed, never released.

**Found** by an independent tester (a model), by reading `PublishedRows` and then with two threads. A batch that changes one row twice has a first after-image that no lookup may return.

**Cause.** A network thread validated its copy against the sequence lock, and only then checked that the bucket had no unpublished puts. Between the two, the shard could apply the rest of the entry and publish it.

**Fix.** The two checks are in the opposite order. If the sequence is still unchanged after the flag was seen clear, the copy was the row at that moment.

**Test.** `PublishedRowsTest.concurrentReaderSeesNoIntermediateRowOfAnEntry` failed in ten of ten runs, after at most 261,000 puts in the eight that were read. It passed ten runs of two million puts afterwards.
