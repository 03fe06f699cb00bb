# Flink: refuse a plan instead of repairing it

## The problem

Release 0.3.0 had 23 open Flink bugs. Most were variants of earlier repairs. The sink replaced Flink's materializer, tagged the branches of unions through the task's input gates,
wrapped lookup joins, and proved that expressions were monotonic from their descriptions. Each repair covered some plans, and gave a wrong table in the rest without an error.

## The rule

The sink admits updates only through plans in which every retraction finds its row, and refuses the others when the job graph is built. It replaces no operator.
`RetractionFlow` follows the values that differ in a retraction, `RetractionCheck` applies it to the graph, and `PlanAdmission` checks checkpoints, TTLs, unions and other sinks.
`scan.insert-only` lets a user state that a table has no retractions, which the source then enforces.

## Decisions

| Question | Options | Choice |
|---|---|---|
| An inner lookup join as "plain enrichment" | Wrapping Flink's join function, as 0.3.0 did. Tapping the join's input through a second channel, which cannot tell which input change an output belongs to. | Neither. Only a left join passes every retraction, so only that is admitted. |
| Jobs with another connector's sink | Deleting the source's analysis would have made refused jobs silently wrong, such as an aggregate of offsets. A source cannot see its consumers during planning. | The source applies the same `RetractionFlow` to the JobManager's graph, and fails at the first retraction. |
| Whether another connector's source has updates | Flink tells only the sink's input mode. Assuming updates refuses a lookup before an aggregate of a Kafka topic. Assuming none admits a time filter on a changelog. | Updates, unless a consumer shows otherwise: an aggregate without `_RETRACT`, a window, or an append-only Top-N. A time filter or lookup on an append-only source before a regular join is needlessly refused. |
| A state TTL | The configuration misses hints and compiled plans, and descriptions omit it. | Read from the operators, by reflection. |
| A union whose branches differ in parallelism | Flink distributes such a branch round-robin. Refusing it refuses a total beside detail rows. Lowering the consumers' parallelism would reorder rows for another sink that shares them. | The sink still adds a partitioning to that edge. It is the one change to Flink's graph. |
| Retractions of unseen rows before a materializer | They could remove another row with equal values. | The source omits them, as it does for aggregates. |

## Wrong guesses

- A materializer after a union seemed sufficient. That of merged statements [is not](bugs/flink-merged-statements-share-upsert-key.md).
- A compiled plan does not tell the sink its changelog mode, so jobs with only inserts would have needed checkpoints. The mode is in the sink's lineage.
- Descriptions do not escape a quote in a literal. A filter on `'O''Brien'` could hide a call of `NOW()`, or be refused without one. The parser now ends a literal by what follows the quote.
- A processing-time window can have no `PROCTIME()` in any description. The sink recognizes it by the missing event-time column.
- Flink marks a `VALUES` source as unbounded. An aggregate of it would have needed checkpoints, and a join with it delayed deletes by 30 s.

## What it costs

These jobs were right in 0.3.0, and are refused now: inner lookup enrichments of updates, lower bounds and maxima of metadata, seeded random filters, statement sets with a shared writer,
and shuffles without aligned checkpoints or with `sink.buffering` = `retractions`. The last of these means that an aggregate's latency is at least its checkpoint interval.

## Evidence

`RandomQueryIT` now draws unions and statement sets. It follows the advice of each refusal, and the query that remains must run and equal its batch result.
Of seeds 2000 to 2099, 97 passed at first, and none gave a wrong table. The other three were faults of the test, and pass since: state beyond the 5 MiB of in-memory checkpoints,
`ON CONFLICT` on an empty branch, and [Flink's fault with null timestamps](bugs/flink-null-timestamp-fails-planning.md).
48 of the 97 had at least one refusal, 47 a union, and 45 a statement set.
Of seeds 3000 to 3099, run after the last change to the connector, 99 passed: 62 with a refusal, 50 with a union and 40 with a statement set.
Seed 3006 drew a window with a constant group key, on which Flink's planner fails an assertion with the `datagen` connector too. The test now checks that, and draws another query.

On separate processes, 14 queries in one statement set equalled SQLite's results after 30,260 writes, three killed and two paused nodes, and five rescalings.
Of eleven earlier reproductions on such processes, nine pass, and two are now refused: an inner lookup join of updates, and a job without progress markers or checkpoints.
