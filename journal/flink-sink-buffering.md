# Flink: what the sink must hold back

## Getting the retractions

A row that lost its match in a lookup join stayed in the sink table. For an upsert sink, Flink 2.3's
`FlinkChangelogModeInferenceProgram` drops `UPDATE_BEFORE` at the source, unless a filter lies in between.

`ChangelogMode.all()` is the obvious fix, and wrong: the planner then rejects `ON CONFLICT` and omits the
materializer that orders shuffled changes. It asks the sink twice, though, with different modes. Returning the
requested mode gets both. The price is another plan for some joins, which an old savepoint may not map to.

## When a retraction is final

| Signal | Why it is no proof |
|---|---|
| The 200 ms timer of 0.2.0 | Any slower lookup exposes a delete. |
| A checkpoint barrier | It overtakes the queue of an asynchronous operator, and many jobs have none. |
| A watermark | None, if the source emits it between updates. It waits in that queue and for all channels. |

The source therefore sends its clock as a watermark below all event times. Jobs with other sources fall back to a
timeout and a barrier, which is weaker. `DELETE` is held too: outer joins and the materializer turn updates into it.

Writer state cannot hold retractions, because rescaling deals it out without regard to keys. Keyed state needs a
shuffle, so the sink inspects the graph and adds nothing to a synchronous chain.

Two wrong guesses, both found by tests:

- Restored markers were trusted. After rescaling one exposed a delete, so only those newer than the operator count.
- The delete mode was restored from writer state. Subtasks added by rescaling have none, and left rows of nulls.
  The mode now comes from the plan, and the state only checks it.

## At least once is not enough

A join emits a row, the job fails before the retraction, and the replay interleaves its inputs so that it emits
neither. Undoing writes after the checkpoint would need to tell this job's changes from other writers'. So results of
operators that merge channels wait for their checkpoint.

One million skewed updates of 50,000 keys, one subtask, heap state, checkpoints every second, three alternating runs.
The machine's load average was above 100, so these are rough. Delete latency is from a separate run on an idle job.

| Query | Buffering | Seconds | Delete latency |
|---|---|---|---|
| Copy | none, which `auto` chooses | 1.3, 1.5, 1.5 | 9 to 20 ms |
| Copy | retractions | 2.6, 2.5, 2.7 | 0.5 s |
| Sum | none | 5.0, 4.7, 6.6 | 17 to 91 ms |
| Sum | retractions | 7.3, 8.6, 10.0 | 0.5 to 0.7 s |
| Sum | checkpoints, which `auto` chooses | 8.3, 15.3, 18.3 | 0.4 to 1.4 s |

## Generated queries

`RandomQueryIT` compares streaming jobs with batch runs on a model. With one fix reverted, seeds 100 to 139:

| Reverted | Seeds that fail |
|---|---|
| The sink declares upsert mode | 3 of 40, all inner lookup joins |
| The writer infers the delete mode from the live schema | 18 of 40; 4 of them by the check of the state |
| Projection cuts the key (the new connector on the other modules of 0.2.0) | 2 of 40 |
| No buffering until the checkpoint | 2 of 40, both regular joins |

Seeds 100 to 449 then ran with the fixes. Two drew queries that Flink cannot plan or that read nothing; those are
drawn again now. The former must also fail on Flink's `datagen` connector, and the latter must be empty in a batch run. Two gave wrong tables:

- **Seed 261** lacked the changes of one subtask's buckets. An unaligned checkpoint is an urgent mail, and overtakes the
  assignment of splits. With the reader's first poll delayed, checkpoint 1 had the splits in neither the enumerator nor a reader,
  in 2 of 2 runs. The enumerator now declines checkpoints until the reader acknowledges.
- **Seed 423** rescaled with lookups in flight. Flink splits that queue among the subtasks and so reorders a key's changes.
  With lookups delayed by 300 ms, 7 of 7 runs that rescale fail, and 0 of 5 that keep their parallelism.
  Lookups are therefore [synchronous by default](flink-synchronous-lookups.md).

After both changes, seeds 410 to 469 pass.
