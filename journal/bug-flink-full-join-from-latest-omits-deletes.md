# A full join from `latest` omits deletes

Status: open.

- **Found by** an independent tester (a model) of the Flink fixes.
- **Trigger:** A Flink `FULL JOIN` starts from `latest`, and an older row is deleted.
- **Symptom:** The row stays in the sink.
- **Cause:** `RetractionRules.countsRows` omits unseen retractions here too. With `upsert-materialize` = `NONE`, that is a regression of 25a91908.
- **Test:** `UnsafeOptionsIT.fullJoinFromLatestDeletesOlderRow`.
