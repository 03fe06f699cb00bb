# Flink: synchronous lookups by default

Flink 2.3 checkpoints the input rows of asynchronous lookups in flight as a list, also when it stops with a savepoint. Rescaling
splits that list without regard to keys, so a key's changes are reordered and the sink keeps a wrong row.

| Option | Result, from Flink's source |
|---|---|
| Asynchronous for insert-only input | `LookupContext` has the lookup keys, but not the input's changelog mode. |
| The key-ordered operator | It depends on job settings that a connector does not control. It also never clears a key's checkpointed rows, so a restore appears to replay finished ones. We did not run it. |
| Blocking inside the asynchronous function | The result still passes through the task's mailbox, where a checkpoint can precede it. |
| Synchronous, with `lookup.async` to opt in | Chosen. Batch jobs have no checkpoints, and stay asynchronous. |

One subtask makes 2,005 to 2,461 lookups per second instead of 159,000 to 199,000 (`FlinkBenchmark`, three runs on a loaded machine).

Both operators get the same id, and the synchronous one ignores the list. The new default alone would thus lose the rows in flight
in an old savepoint. `AsyncLookupState` fails the job instead. It reads two private fields of Flink, so check it when Flink is upgraded.

With the asynchronous default, `rescalingDuringDelayedLookupKeepsOrderOfChanges` ends with a wrong table. With the synchronous one it passes, and so does
seed 423 of `RandomQueryIT`, also with every lookup delayed by 300 ms.
