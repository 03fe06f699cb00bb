# A bounded streaming job deleted rows that were not in its result

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. An anti-join that inserts missing keys deleted up to 1,033 of 2,000 existing rows. Batch mode deleted none.

**Cause.** An outer join, aggregate or Top-N emits transient rows. The sink wrote them, and turned their retractions into deletes.

**Fix.** If all sources of such a query are bounded, the sink holds its result until the input ends, and drops the keys that entered and left it (`FinalResultBuffer`).

**Tests.** `UnsafeOptionsIT.boundedQueryWritesOnlyItsFinalResult`.

**Cost.** The result is in keyed state, and appears only at the end of the input.
