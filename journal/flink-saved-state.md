# Flink: state belongs to one plan

## The problem

To resume old savepoints, the planner read them and imitated the plan of the release that had taken them, through three options and a placeholder operator. An edited statement resumed too,
and its operators then retracted other rows than they had stored. Eight open bugs came from these two.

## The rule

The writer's state has a fingerprint of the plan, and a writer with another plan fails before it acquires a token. Subtasks that rescaling has added wait for one that has passed the check.
State from before 0.3.0 is refused by its format version. The state of 0.3.0 resumes unless a buffer has a timer of that release, or the plan has a materializer.

| Question | Options | Choice |
|---|---|---|
| What the fingerprint covers | Whole descriptions change with the planner's counters, with hints, and with any added column. Operator kinds alone miss an edited literal. | Descriptions without those parts, and the input's column order wherever state stores rows. The first version included that order for aggregates too, and refused a savepoint that is safe. |
| DataStream functions | Their names say nothing about their code, and users change them on purpose. | Not covered |
| The source's record of column orders | The fingerprint replaces it only before a Lodestar sink, and not for the state of 0.3.0. | Kept |
| An edit during the upgrade from 0.3.0 | That state has no fingerprint. Refusing all of it would make every aggregate start again. | Not detected; the manual says so |
| The evidence of a completed stop | 0.3.0 encoded it in the writer's generation, which the resumed job replaces. | A record in each bucket, with the generation that took the savepoint, because checkpoint ids repeat after a job resumes older state. A rollback removes it first. |
| When to check for an earlier run's rows | During planning, a JobManager that runs the program again after a failover would refuse the job's own rows. | In subtask 0, before any subtask has a token. A table that knows the writer has passed the check. |
