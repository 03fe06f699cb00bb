# Flink refuses three kinds of savepoint

Status: open.

- **Found by** an independent tester (a model) of the Flink fixes.
- **Trigger:** A Flink job has `sink.buffering` = `none`, with full operator names or a second sink of that table; or an earlier release's savepoint has a shared watermarked scan and `ORDER BY` with `LIMIT`.
- **Symptom:** Its savepoint can be refused.
- **Cause:** By reading, `Savepoints.hasRetractionBuffer` and `WatermarkConsumers` match too few operator names.
- **Test:** `UnsafeOptionsIT.sinkWithoutBufferingResumesSavepointWithDetailedOperatorNames`.
