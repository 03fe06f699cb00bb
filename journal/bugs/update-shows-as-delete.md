# Without progress markers, an update can show as a delete

Status: fixed. Outcome: refused.

Updates without progress markers need aligned checkpoints, and asynchronous SQL operators and temporal joins of updates are refused (`RetractionIT.inputWithoutMarkersOrCheckpointsIsRefused`). One case is reclassified as inherent: another connector's source or a DataStream operator emits a retraction, and the new row only after a checkpoint and `request-timeout`. Until then the sink's input equals that of a delete, which it must apply.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink connector. In a job with a `WATERMARK` clause and no checkpoints, a lookup that took 12 s showed an update as a delete and an insert.

**Cause.** Without markers, the sink released a `DELETE` after one second.

**Fix.** The reported case is fixed. A `DELETE` is held like an `UPDATE_BEFORE`: until the next checkpoint, and for `request-timeout`, after which a lookup fails the job.
With aligned checkpoints, only Lodestar sources and only operators that hold no row across a barrier, the barrier is a proof, and no timeout is involved.
Asynchronous and [event-time](flink-temporal-join-update-shows-as-delete.md) operators do hold rows.

What remains is a job without markers and without that proof, in which a new value is delayed beyond the sink's `request-timeout`. No signal then tells a final delete from a slow update.

**Other attempts.** By Flink's source, its generalized watermarks could pass an assigner, but they overtake asynchronous operators and mini-batches, and two-input operators do not combine them. Refusing such jobs would refuse every changelog from another connector.

**Tests.** `RetractionIT.inputWithoutMarkersOrCheckpointsHoldsDeleteForRequestTimeout` fails without the fix, and the reproduction passes.
`...HoldsDeleteBeyondRequestTimeout` is the expected failure.

**Cost.** In such jobs a delete takes until the next checkpoint, or 30 s by default, instead of one second.
