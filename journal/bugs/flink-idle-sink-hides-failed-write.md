# An idle sink hid a rejected write

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. A job without checkpoints was still RUNNING 45 s after its last write was rejected.

**Cause.** Only the next row or checkpoint checked for a failure.

**Fix.** The writer's timer checks every 5 s.

**Tests.** `SinkRecoveryIT.idleJobWithoutCheckpointsReportsRejectedWrite` fails without the fix. In the reproduction the job fails with the rejection.

**Cost.** None.
