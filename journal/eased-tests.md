# Restoring the tests that were eased

## Problem

Several tests had been loosened so that they passed: a limit was removed, an attempt repeated, or an error accepted. Each could hide a fault.
The rule is that a test which is itself wrong is replaced by one as strict. Where the original check passes today, it is simply back.

| Test | How it was eased | Now |
|---|---|---|
| `IndexStallScenarioTest` | A limit for each write replaced the total of 4 s | It has both, and passes. |
| `RequestScenarioTest.lookupsAfterTransferToSlowDiskAreCurrent` | A transfer to a slow disk had five attempts | No attempt is repeated. If the disk is slow from the start, another node may rightly win, so that case checks only the lookups. If it slows down once the target asks for votes, the target must lead. |
| The simulator's comparison of indexes | It waited up to 4 s more, for a slow disk's running tasks | The fault was the simulator's: a recovered disk kept those tasks slow. The final check now first gives them the normal speed, and the wait is gone. Doing so at every recovery broke a test that needs a hanging task, and shortened the stalls of others. |
| `StatusPageIT`'s history lag | The node stopped gracefully before it was killed | `showsNoExactHistoryLagAfterKillOfAllNodes` kills it unflushed. Such a node may not know any commit index, so it must show a lower bound or "unknown". |
| `UnsafeOptionsIT`'s expiring order | The order could miss the sink | Those plans are refused, and the tests assert the refusal, which depends on no clock. |
| The model-based test's Iceberg Java reader | It drew no filter on floating-point numbers or UUIDs | It omits only what the library defines otherwise than SQL: comparisons with NaN and zero, the order of UUIDs, and nulls in comparisons. A run with 25 times the usual number of such reads passed. |
| The promise check and `confirm-disk` | It accepted the refusal "started empty" | Every refusal is a violation. |
| The promise check and readers after a declared loss | It accepted any failure at a new epoch | `EpochRefusals` accepts one only if the epoch starts between the tiered offset and the reader's position. That refusal is the promised behavior. |
| Keys refused as ahead, in the promise check | They were excused while the clocks were wrong in either direction | Only while a majority is behind, and for 30 s afterwards |
| The same, in the simulator | They were excused from the start of the run to its final check | Only for attempts that overlap the fault or start within 3 s of its end |
| `HttpRepetitionIT` | The repetition of a truncated write was no longer tested | The precise form is refused, before and after the truncated one, whose key keeps its result. Release 0.3.0 accepted it as a repetition, only for programs of 0.2.0. |
| Flink's `QueryRun` | Any refusal could remove any feature of the query, and one planner fault was skipped by its message | A refusal must be one that the manual lists for a feature of that query. Each planner fault must recur with another connector. |
| `UnsafeOptionsIT.savepointNeedsTheEarlierColumnsOfItsSink` | It accepted any of three failures | Each case names its own, and the refused job must leave the table unchanged although a delete is waiting. Flink's materializer refuses one case too, and could fail first. A state backend of the test now blocks its restore, so only the sink's refusal passes. |
| The same test's last job | It could restart | All of its jobs have one subtask and no restarts. The restart came from a subtask without buckets, which finished during the stop. |
| `RetractionIT.checkUpdatesThatOvertakeRetractions` | It slept 1.5 s for the overtaking rows | It waits until the materializer's counter shows every row that the joins sent. |
| `KafkaFaultIT` | It waited for the gateways' new epoch before the group's consumer started | It checks the epoch afterwards, so the consumer can meet outdated metadata. |
| `SharedChannelScenarioTest` | It allowed three more connections than nodes, for control calls | It counts only data connections, and requires exactly one for each node. |
| `SharedConnectionTest` | It was deleted with its class | `ClientConnectionTest` covers the same behavior on `ClientConnection`, `ShardChannel` and two real shards. Each of 14 mutations of those classes fails it. |
| `MemoryBudgetIT` with 1,500 connections | It read pages instead of cached rows, whose buffers no pool counts | It reads both. The cached rows must add less than 3 MB to the node's live heap, which fails if each channel keeps a buffer. |
| The promise check and Kafka consumers | It accepted a stop at a declared loss that lost nothing | Any stop is a violation again, and [the gateway proves the offsets](kafka-gateway.md#a-declared-loss-that-lost-nothing). `KafkaFaultIT` has the case, which fails without the peers' terms. |
| The promise check's wait for ready nodes | Not eased, but wrong: all had to be ready in one pass, which its own new tables prevented on a starved machine. Two runs ended there. | Each node must have been ready once since the wait began, as an independent tester (a model) proposed. |
| The promise check's WAL | Its small segments turned compression off | It sets `wal.compression`. |

The simulator's regression seeds no longer repeated their bugs. Each bug now has [a scripted test](simulator.md#do-the-old-bugs-stay-caught).

## New seeds of the Flink comparison

With the stricter `QueryRun`, 99 of the seeds 5000 to 5099 equalled their batch result: 47 with a union, 47 with a statement set, and 56 after following a refusal's advice. The result of 14 was empty.
No query with only filters, regular joins, aggregates, windows and unions was refused under aligned checkpoints. The generator draws no Top-N.

Seed 5014 failed, as it does with the earlier `QueryRun`. Flink cannot estimate a join after a filter on `TIMESTAMP_LTZ`, but did not fail with the other connector.
That connector lacked watermark pushdown, so its plan had another operator before the filter. With it, both fail alike, and the seed passes with its next query.

## A race in the tests of asynchronous lookups

On a loaded machine, `RetractionIT.updateAfterRescalingFailsInsteadOfOvertakingInsertInFlight` timed out once while it waited for its source. By reading, the cause is the test's join condition, which blocks the thread that completes a lookup.
That is normally the client's, but it is the task's own if the result arrives before Flink has registered its callback. All such tests now block only the client's thread, and insert rows until one has.

## Tests that were deleted or cut after release 0.3.0

A tester (a model) that wrote none of these changes compared each deleted case with today's tests, by reading both.

| Test | Why it went | What checks its subject now | Verdict |
|---|---|---|---|
| `SessionEpochTest` | Keys state their time, so ages, renewals and the full table are gone | `IdempotencyTableTest` for epochs, `SessionOverlayTest` for the lost session, `ExpiryScenarioTest` for delayed repetitions and small budgets | No test decoded an epoch record of format version 1 any longer. `EpochStartTest` now does, and those of versions 4 and 5. A full budget refused new keys; now it forgets old ones, whose repetitions get an unknown outcome. |
| `SessionOverlayTest` | Keys left the sessions and their snapshot | `KeyScenarioTest.differentWriteWithSameKeyIsRefusedBeforeAndAfterCommit`, through a client | As strict. The other cases and their limits are unchanged. |
| `BacklogTrackerTest`, `PipelineAgeTest` | No code estimates a request's age | `HttpRepetitionIT`, with slow requests and a pipeline that never drains | Stricter: the second was an expected failure. |
| `BandwidthSchedulerTest` | A send window replaced the scheduler | `NetworkPriorityTest`, on a simulated cluster, with a saturated link, foreign losses, stalls and a lack of CPU time | It checks latencies and lags instead of the deleted controller's rates. |
| `LateReaderEditIT` | Generations replaced the guess from a closed connection | The same test delays a commit, a deletion, a reset and a fence past a later edit | Stricter where the generation or an offset conflicts. A late edit that conflicts with neither now applies even if its connection is closed; it used to get status 503. |
| `UnionRowsTest` | The sink no longer stores a union's rows | `PlanAdmissionIT` refuses the settings that replay or lose retractions, `UnsafeOptionsIT` the edited jobs, and `RetractionIT` runs the reordered updates | As strict, for fewer admitted plans |
| `MonotonicityTest` | Every filter on the metadata of updates is refused | `UnsafeOptionsIT.queryThatDependsOnMetadataIsRefused` and `boundOnMetadataOrJoinOfMetadataIsRefused` | As strict, for fewer admitted plans |
| `RecoveryIT` | Savepoints from before 0.3.0, and unions without aligned checkpoints, are refused | The same test asserts each refusal, and resumes savepoints of 0.3.0 | Cases that resumed now assert a refusal. The case with an added column accepts the sink's refusal as well as the source's; it still resumes with the earlier columns and checks the result. |
| `SourceIT` | The option `scan.watermark-pushdown` is gone | The three cases with idle subtasks pass, and one of them was an expected failure | **One case is weaker.** A drain beside an idle subtask still undercounts the last window. The expected failure became a [documented limit](../docs/guides/flink.md), which `EngineBehaviorIT` shows with Flink's own source. |

## Changed fault tests, and their independent review

The same tester read each change that a developer reported.

| Change | Verdict |
|---|---|
| `ClientConnectionTest`, `MemoryBudgetIT`, `UnsafeOptionsIT`, and the promise check's Kafka consumers | Stricter than before. Each of the seven cases of `SharedConnectionTest` has a successor. On real processes, every Kafka follower that had read lost changes was stopped, and no other. |
| `ViewRefreshTest` was deleted | Its class is gone, since Spark binds a view for each query. `EngineResultsIT` checks that behavior unchanged. |
| The model test restores as of a time with `--ignore-transactions` | The comparison stays exact. The default is checked only for conservation, by `BasketChecks`. |
| `RunIndexTest` makes twice as many updates before it checks the deletion of runs | Its workload changed, because a precondition on the flushed bytes no longer held. Limits, seeds and crashes are the same. |
| `OpenBugScenarioTest.gatewayServesEveryBucketWhileOneLinkIsCut` builds a relaying client | Stricter: it was an expected failure, and now also writes and heals. It builds the client itself, so it would pass if the HTTP service stopped doing so. |
| `LossPlanChecker` no longer checks the end of a range | Weaker, together with the plan, which states no end any longer. Every remaining change must still be in a range. [Since restored](#the-tests-that-were-still-weaker), like the next two weaker ones. |
| `ShardCycleTest` replaced `SliceSchedulerTest` | Its five cases on requests and slices have successors, and steps now alternate within a slice. **The cases of deferred work have none:** no unit test shows that it yields until its deadline. |
| `UpgradeRun` waits for a frame between the releases, instead of asserting one at its end | As strict; every run now has mixed releases. It shifted all schedules, so the failed seed no longer repeats. |
| `VersionChecker` also reads the disks of stopped nodes | The rule is the same. It had missed a node that was killed between two samples. |
| The benchmark's live readers start at the end of the preload | As strict for every later change, and the verifier still reads the preload. |
| `SchemaScenario.assertAuditPasses` calls through a new client | As strict. Its single attempt had met a connection from before a power loss. |
| The simulator's restore as of a time asks for one replica | It accepts no refusal, and checks the same rows. That restore no longer covers replication; the live one does. |

## The tests that were still weaker

Another tester (a model), which wrote none of these changes, gave each a verdict and restored what was lost.

| Test | Verdict | Now |
|---|---|---|
| `KeyedLoad` excuses a key that is refused as ahead while a majority of clocks is behind, and for 3 s afterwards | The excuse is the documented behavior, and applies only to keys that the bucket does not know. But a lag of one microsecond counted as behind. | A clock counts only if it is over a minute behind, which is the product's limit. |
| `WriteLedger` releases unknown increments when its search reaches the step limit | As strict for a run's result. A duplicate increment in such a window counts as unchecked, and a run with an unchecked result fails. The old search reported one only by chance, and also reported correct histories. | Unchanged |
| `KeyedWriteBenchmark` was deleted | It was a measurement outside the test suite, and waited for a refusal that no longer exists. Its assertions have successors: `KeyScenarioTest.idleBucketFreesItsKeysOnlyAfterTheTimeout`, and `ExpiryScenarioTest.idempotencyKeysDoNotFillSmallWal` and `resultsOfKilledClientsAreBoundedAndLockOutNoWriter`. | Unchanged |
| `SinkRecoveryIT` | One case ran with a single subtask for an hour, which was reverted exactly. Five cases became assertions of a refusal, each with its message, and an expected failure now passes. It is as strict, for fewer admitted plans. | Unchanged |
| `SourceIT`'s drain beside an idle subtask | The deleted case was an expected failure, so it guarded no behavior. `EngineBehaviorIT` asserts the same undercount without Lodestar, and fails once Flink changes. **The wrong count itself remains,** with an idle timeout, which is not a default. | Unchanged |
| `ShardCycleTest` had no case for deferred work | Weaker | `FollowerDeferralTest`: a follower applies at once on an idle shard, and yields to admission until its deadline, to within one slice. |
| `LossPlanChecker` had no end of a range | Weaker. The runbook says that a range ends at the declaration. | An acknowledged transaction that begins after the nodes' destruction must not be split. |
| The restore as of a time had one replica | Weaker | It has the table's replicas, or as many as there are active nodes. |
| `CollapseScenarioTest` had lost its limit on the links | Weaker. The load's notes compress so well that its links carried 0.6 Mbit/s. | Two cases add incompressible writes, and limit the links so that the load uses 80% of the busiest. [They pass](collapse-cases.md#simulated) with a limit of 0.5 s for every write. |

The same tester read the fault tests that others changed afterwards.

| Change | Verdict |
|---|---|
| `CollapseScenarioTest` calls a group intact if its surviving voters are a majority (`2c18169c7`) | As strict. The test had expected a leader from two voters of which it killed one. |
| The simulator's cancellation of a drain fences the earlier drain (`d076a82f7`) | No checker changed. |
| `historyAdvancesAfterRestartWithSlowerTasks` (`5fd7ce097`) | Stricter: it was an expected failure, and has the same 20 seeds. |
| `ErasureLoad` expects each live value on as many disks as the smallest group has voters | Slightly weaker, but right: a drain and a loss can leave two. It only proves that the search works; lookups and history check the rows. |
| Most simulator seeds use the three-hop proof of leadership (`d359b5284`) | No limit or assertion changed, but the schedules of fixed seeds did. A quarter of the seeds keep ReadIndex. |
