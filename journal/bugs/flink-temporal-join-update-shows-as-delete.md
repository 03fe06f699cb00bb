# An update through an event-time temporal join showed as a delete

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector's fixes. With aligned checkpoints and a watermark delay of 5 s, an updated row was absent for 5 s. Build 4e0750cc was not affected.

**Cause.** The sink took a barrier as proof that no new value follows, unless an operator was asynchronous. The join holds each image until the watermark passes its event time, so barriers fall between them.

**Fix.** `UpstreamGraph` accepts that proof only for an allowlist of operators. After any other, a retraction is also held for `request-timeout`. A longer delay remains [an open bug](update-shows-as-delete.md).

**Tests.** `RetractionIT.temporalJoinUpdateAcrossAlignedCheckpointsDeletesNoRow` fails without the fix. The reproduction passes.

**Cost.** In a job without progress markers and with an operator outside the allowlist, a delete takes `request-timeout`, 30 s by default.
