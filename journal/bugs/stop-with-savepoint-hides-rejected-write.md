# Stop-with-savepoint hid a rejected write

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. The job ended as FINISHED, although a row above 1 MiB was rejected.

**Cause.** The savepoint's completion releases rows after the last flush, and `close` ignored their results.

**Fix.** `close` fails the task unless all writes were acknowledged. Flink reports that the job "failed during stopping", without the cause.

**Other attempts.** Throwing from `close` ended the whole TaskManager whenever the task had already failed, which existing tests showed. `failExternally` does nothing then.

**Tests.** `SinkRecoveryIT.stopWithSavepointReportsRejectedWrite` fails without the fix. In the reproduction the job fails.

**Cost.** None.
