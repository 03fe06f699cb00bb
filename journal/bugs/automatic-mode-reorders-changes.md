# The runtime mode AUTOMATIC reordered a key's changes

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. Only 4 of 100 keys ended with their last value.

**Cause.** The sink omitted its keyed buffer only in the mode `BATCH`. `AUTOMATIC` also runs a bounded job as a batch, whose sort does not keep the order of equal keys.

**Fix.** `BufferTopology` applies the rule of Flink: the job is a batch if none of its sources is unbounded.

**Tests.** `SqlIT.automaticRuntimeModeKeepsOrderOfChanges` fails without the fix. The reproduction passes.

**Cost.** None.
