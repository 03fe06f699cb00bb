# A sink continued after a declared loss had dropped its writes

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. After `node remove --lost`, the job ran on with rows missing from its table.

**Cause.** The sink's state had no offsets or epochs.

**Fix.** `WrittenOffsets` keeps them, and verifies them as a reader does: at the start, every 5 s, and at the end of input. The `write` permission now allows the query for end offsets.

**Tests.** `RecoveryIT.sinkFailsIfDeclaredLossDroppedItsWrites` fails without the fix. In the reproduction the job fails.

**Cost.** The check is conservative: a job also fails if the survivor had its writes but history did not, or if it wrote in the new epoch before its next check.
