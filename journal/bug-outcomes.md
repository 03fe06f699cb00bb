# Outcomes of the 67 open bugs of release 0.3.0

Patches had not lowered the number of open bugs, so 0.4.0 ends each kind by one rule. This file gives the outcome of every bug that the README of 0.3.0 listed.
Each was checked against the tests: the named test exists, asserts that outcome, and is marked as an expected failure only if the bug is open. A bug with several cases counts under its main one, and its note names the rest.
Bugs that were found later are in the [known issues](../docs/reference/known-issues.md).

| Outcome | Bugs |
|---|---|
| Right | 19 |
| Refused | 31 |
| The engine's own | 6 |
| Inherent | 9 |
| Open | 2 |

## Right

The case now gives the right result.

| Bug | Note | Tests |
|---|---|---|
| [sole-seed-creates-second-cluster](bugs/sole-seed-creates-second-cluster.md) | Only `cluster init` creates a cluster. | `BootstrapTest.soleSeedWithEmptyDiskAndEmptyStoreWaitsForUnreachablePeers` |
| [empty-seeds-miss-stopped-cluster](bugs/empty-seeds-miss-stopped-cluster.md) | An empty directory waits for its configured cluster. | `EmptySeedsTest.seedsWaitForStoppedMembers` |
| [single-node-joins-former-cluster](bugs/single-node-joins-former-cluster.md) | A node joins only the cluster with its configured id. | `EmptySeedsTest.singleNodeAtReleasedAddressFormsItsOwnCluster` |
| [original-directory-on-former-machine](bugs/original-directory-on-former-machine.md) | Peers store incarnations, and reject the older original. If no running peer has met the copy, nothing tells it from a restart; that rest is inherent. | `TrialCopyScenarioTest.originalOnFormerMachineElectsNoPeerThatMissedWrites` |
| [flink-jobmanager-failover-repeats-stopped-rows](bugs/flink-jobmanager-failover-repeats-stopped-rows.md) | Buckets keep each writer's completed checkpoint. | `SinkRecoveryIT.jobManagerFailoverBeforeFirstCheckpointKeepsUpdatesThatFollowedTheStop` |
| [spark-view-ignores-time-travel](bugs/spark-view-ignores-time-travel.md) | It is right with the Spark jar, and the view fails without it. | `EngineResultsIT.sparkAppliesTimeTravelToView`, `EngineResultsIT.viewNeedsTheJarsCatalogButChangelogDoesNot` |
| [http-commit-on-open-connection-applies-late](bugs/http-commit-on-open-connection-applies-late.md) | A reader's commits only advance within its generation. | `LateReaderEditIT.commitThatTheNetworkDelaysUndoesNoLaterCommit` |
| [paused-survivor-refuses-valid-position](bugs/paused-survivor-refuses-valid-position.md) | A position names the term of its last change. | `LogBehindHistoryScenarioTest.lateUncommittedChangeOfAPausedSurvivorRefusesNoPositionOfHistory` |
| [wiped-survivor-blocks-new-log](bugs/wiped-survivor-blocks-new-log.md) | A confirmed plan resets the bucket from history. | `NewTableScenarioTest.survivorThatIsWipedAfterTheDeclarationStartsNewLog` |
| [spark-available-now-fails-after-64-commits](bugs/spark-available-now-fails-after-64-commits.md) | This needs the jar. Iceberg's own source still fails without it. | `EngineResultsIT.availableNowStreamResumesFromRecentCheckpoint` |
| [outage-suspends-key-expiry](bugs/outage-suspends-key-expiry.md) | Keys state their time, so no outage is detected. | `ExpiryScenarioTest.loadWithinKeyLimitContinuesAfterOutage` |
| [restart-makes-new-keys-unknown](bugs/restart-makes-new-keys-unknown.md) | Keys state their time. | `ExpiryScenarioTest.newKeyWhoseCallWaitsForRestartApplies` |
| [slow-request-refuses-later-pipelined-keys](bugs/slow-request-refuses-later-pipelined-keys.md) | Keys state their time. | `HttpRepetitionIT.newKeyBehindSlowRequestApplies` |
| [recovery-hides-changed-name-from-restore](bugs/recovery-hides-changed-name-from-restore.md) | The restore is refused, as it is without the recovery. | `PreparingRestoreScenarioTest.restoreWhoseNameWasUsedBeforeForcedRecoveryIsRefused` |
| [rolling-restart-postpones-repair](bugs/rolling-restart-postpones-repair.md) | The controller logs when a node went down. | `RepairDelayScenarioTest.rollingRestartOfControllerDoesNotRestartDelay` |
| [election-starts-repair-early](bugs/election-starts-repair-early.md) | The controller logs when a node went down. | `RepairDelayScenarioTest.briefReturnRestartsDelayDespiteElection` |
| [stalls-slow-controller-failover](bugs/stalls-slow-controller-failover.md) | The timeout is fixed again, and a deposed leader finishes its commits. | `ExhaustedResourceScenarioTest.controllerReplacesPausedLeaderAfterRepeatedStalls` |
| [stalled-http-reader-keeps-slot](bugs/stalled-http-reader-keeps-slot.md) | The slot is freed within a stated time. | `LostClientTest.stalledClientWithClosedWindowYieldsNeededSlot` |
| [cut-link-fails-http-requests](bugs/cut-link-fails-http-requests.md) | Another node relays the requests. | `OpenBugScenarioTest.gatewayServesEveryBucketWhileOneLinkIsCut` |

## Refused

The case fails with a message that says what to do, or waits for an operator, and gives no wrong result.

| Bug | Note | Tests |
|---|---|---|
| [sole-voter-trusts-empty-registry](bugs/sole-voter-trusts-empty-registry.md) | The node waits instead of serving from the backup. | `FormerSoleVoterScenarioTest.backupWithoutTablesWaitsForUnreachablePeersWithoutBlobStore` |
| [unreached-repetition-applies-twice](bugs/unreached-repetition-applies-twice.md) | A key at or below the bucket's horizon gets an unknown outcome. | `IdempotencyScenarioTest.repetitionThatReachesNoNodeDoesNotApplyTwice` |
| [pipeline-discards-committed-changes](bugs/pipeline-discards-committed-changes.md) | `changes --reader` needs `--commit`. | `NamedReadersIT.readerKeepsChangesThatALongerPipelineDiscards` |
| [flink-resumed-union-of-joins-loses-rows](bugs/flink-resumed-union-of-joins-loses-rows.md) | With the materializer and aligned checkpoints, the result is right. | `PlanAdmissionIT.refusesSettingsThatLoseOrRepeatRetractions`, `RetractionIT.resumedUnionOfJoinsKeepsRowsThatOvertakeRetractions` |
| [lookup-keeps-deleted-match](bugs/lookup-keeps-deleted-match.md) | An inner lookup join of updates is refused, and a left one is right. | `UnsafeOptionsIT.innerLookupJoinOfUpdatesIsRefused`, `RetractionIT.unchainedLeftLookupJoinRetractsMatchThatWasDeleted` |
| [flink-savepoint-has-retracted-rows](bugs/flink-savepoint-has-retracted-rows.md) | State without a fingerprint is refused if the plan has a materializer. | `RecoveryIT.savepointsOfPreviousReleaseResumeUnlessTheSinkHoldsRows` |
| [flink-edited-conflict-clause-keeps-deleted-rows](bugs/flink-edited-conflict-clause-keeps-deleted-rows.md) | State belongs to one plan. | `UnsafeOptionsIT.materializerThatResumesWithEditedExpressionIsRefused` |
| [flink-unbuffered-union-deletes-moved-row](bugs/flink-unbuffered-union-deletes-moved-row.md) | Two statements with updates cannot write the same columns. | `UnsafeOptionsIT.unbufferedStatementsOfOneSinkAreRefused` |
| [reduced-buffering-keeps-rows](bugs/reduced-buffering-keeps-rows.md) | Updates that pass a shuffle must wait for checkpoints. | `UnsafeOptionsIT.joinThatBuffersOnlyRetractionsIsRefused` |
| [undetected-older-savepoint](bugs/undetected-older-savepoint.md) | State from before 0.3.0 is refused. | `RecoveryIT.savepointsOfEarlierReleasesAreRefused` |
| [flink-added-column-reorders-old-state](bugs/flink-added-column-reorders-old-state.md) | So is another description mode. | `RecoveryIT.savepointsOfEarlierReleasesAreRefused`, `RecoveryIT.otherVertexDescriptionModeIsRefused` |
| [async-lookup-reorders-on-rescaling](bugs/async-lookup-reorders-on-rescaling.md) | Asynchronous operators on updates are refused. The reordering of inserts is Flink's own. | `RetractionIT.asynchronousLookupOfUpdatesIsRefused`, `EngineBehaviorIT.rescalingReordersAsynchronousCallsOfOneKey` |
| [update-shows-as-delete](bugs/update-shows-as-delete.md) | One case is inherent: if another connector delays the new row beyond a checkpoint and the request timeout, the sink's input equals that of a delete. | `RetractionIT.inputWithoutMarkersOrCheckpointsIsRefused` |
| [spark-old-checkpoint-resumes-on-other-table](bugs/spark-old-checkpoint-resumes-on-other-table.md) | This needs the jar. Without it the fault remains, since no request carries anything of a checkpoint. | `EngineResultsIT.streamResumesCheckpointOfIcebergsCatalogUnlessItsIdsAreAmbiguous` |
| [python-skips-checksums](bugs/python-skips-checksums.md) | A damaged file fails the read. Manifests from before 0.3.0 store no checksum, and Spark without the jar verifies none. | `EngineResultsIT.sparkLosesNoRowToDamagedFooter`, `EngineResultsIT.readsOfDamagedManifestFail` |
| [sql-compares-tuples-inexactly](bugs/sql-compares-tuples-inexactly.md) | Beside a view of CSV or a pipe, DuckDB gives no plan to check; that rest is its own. | `SqlAndImportIT.refusesToCastAColumnOfATuple`, `DuckDbBehaviorTest.changesValues` |
| [restarted-survivor-accepts-diverged-position](bugs/restarted-survivor-accepts-diverged-position.md) | A position names the term of its last change. | `LogBehindHistoryScenarioTest.onlyReturnedMachineRefusesPositionAfterChangeThatPrecedesHistory` |
| [bare-offsets-are-not-checked](bugs/bare-offsets-are-not-checked.md) | Bare offsets need a name that was never reused, and one epoch. | `OpenBugScenarioTest.copiedPositionIsRefusedOnRecreatedTable` |
| [cut-off-node-shows-dropped-table](bugs/cut-off-node-shows-dropped-table.md) | Reads of history and `table buckets` need a leader's confirmation. | `DropScenarioTest.outdatedNodeRefusesTheHistoryOfADroppedTable` |
| [flink-nondeterministic-filter-loses-retractions](bugs/flink-nondeterministic-filter-loses-retractions.md) | Updates cannot be filtered on the time or a random number. | `UnsafeOptionsIT.filterOnCurrentTimeIsRefused` |
| [flink-union-restores-outdated-row](bugs/flink-union-restores-outdated-row.md) | Each cause of a lost retraction is refused. | `RetractionIT.unionOfLookupJoinsIsRefused`, `PlanAdmissionIT.refusesStateTtlOfHint` |
| [flink-selected-metadata-is-outdated](bugs/flink-selected-metadata-is-outdated.md) | The metadata of updates cannot pass a join or a materializer. | `SinkRecoveryIT.unionThatSelectsOffsetIsRefused` |
| [flink-unmerged-sinks-delete-moved-row](bugs/flink-unmerged-sinks-delete-moved-row.md) | A table has one sink with updates, unless the columns are disjoint. | `UnsafeOptionsIT.separateSinksOfOneTableAreRefused` |
| [flink-unseen-retraction-deletes-edited-row](bugs/flink-unseen-retraction-deletes-edited-row.md) | State belongs to one plan. | `UnsafeOptionsIT.unionWithSourceFromLatestThatResumesWithEditedBranchIsRefused` |
| [read-only-trial-marks-originals-as-lost](bugs/read-only-trial-marks-originals-as-lost.md) | A trial cannot be told from restored backups. The status now names the step that loses nothing. | `TrialCopyScenarioTest.originalsServeAfterTrialOnceTheAdviceIsFollowed` |
| [second-upgrade-after-rollback-counts-as-lost](bugs/second-upgrade-after-rollback-counts-as-lost.md) | Only the operator knows whether the rollback was meant. The status names the step that continues. | `WitnessTest.backupFromBeforeTheUpgradeLosesItsGroups` |
| [flink-union-stores-every-appended-row](bugs/flink-union-stores-every-appended-row.md) | The sink no longer stores a union's rows, and refuses updates without Flink's materializer. | `PlanAdmissionIT.refusesSettingsThatLoseOrRepeatRetractions` |
| [flink-shared-watermark-scan-refuses-savepoint](bugs/flink-shared-watermark-scan-refuses-savepoint.md) | Reclassified: state from before 0.3.0 is refused by rule. A job resumes its own savepoint. | `RecoveryIT.resumesSavepointOfSharedScanWithWatermark` |
| [flink-unpruned-savepoint-with-finished-source](bugs/flink-unpruned-savepoint-with-finished-source.md) | Reclassified in the same way. | `RecoveryIT.resumesOwnSavepointWithFinishedSourcesThatHaveDifferentOptions` |
| [flink-added-sink-column-refuses-savepoint](bugs/flink-added-sink-column-refuses-savepoint.md) | Reclassified: the added column makes another plan. With the sink's earlier columns, the job resumes. | `UnsafeOptionsIT.savepointNeedsTheEarlierColumnsOfItsSink` |
| [sql-refuses-filtered-literal](bugs/sql-refuses-filtered-literal.md) | Reclassified: only running the statement shows which rows a filter excludes. The message says what to write. | `SqlAndImportIT.refusesAColumnWithALiteralThatWouldBeRounded` |

## The engine's own

Reclassified, not fixed: a test shows the behavior without a Lodestar table.

| Bug | Note | Tests |
|---|---|---|
| [flink-idle-assigner-closes-all-windows](bugs/flink-idle-assigner-closes-all-windows.md) | Any source subtask that finishes beside idle ones closes all windows. | `EngineBehaviorIT.endOfOneSubtaskClosesWindowsWithoutTheRowsOfIdleSubtask` |
| [flink-drain-with-idle-timeout-undercounts-window](bugs/flink-drain-with-idle-timeout-undercounts-window.md) | A drain does not wait for an idle subtask of any source. | `EngineBehaviorIT.endOfOneSubtaskClosesWindowsWithoutTheRowsOfIdleSubtask` |
| [sql-text-round-trip-changes-values](bugs/sql-text-round-trip-changes-values.md) | DuckDB reads its own text files otherwise than it wrote them. `PRAGMA import_database` is refused. | `DuckDbBehaviorTest.changesValues`, `SqlAndImportIT.refusesThePragmaOfADatabaseImport` |
| [sql-json-changes-wide-decimals](bugs/sql-json-changes-wide-decimals.md) | DuckDB parses JSON fractions as doubles. | `DuckDbBehaviorTest.changesValues` |
| [sql-casts-values](bugs/sql-casts-values.md) | Literals in `IN` lists are refused. Those in macros and `query()` are still rounded by DuckDB. | `DuckDbBehaviorTest.changesValues`, `SqlAndImportIT.refusesAColumnWithALiteralThatWouldBeRounded` |
| [flink-null-timestamp-fails-planning](bugs/flink-null-timestamp-fails-planning.md) | The planner fails for every source with filter pushdown. | `EngineBehaviorIT.filterWithNullTimestampFailsPlanningForAnySourceWithFilterPushdown` |

## Inherent

Reclassified, not fixed: no design can know the right result.

| Bug | Note | Tests |
|---|---|---|
| [restored-disks-lose-writes](bugs/restored-disks-lose-writes.md) | It is refused where history or a peer knows a later state. Otherwise disks, memory and blob store equal those after a power loss. | `LogBehindHistoryScenarioTest.backupsServeNothingDuringBlobOutage`, `LostMajorityScenarioTest.backupsFromBeforeAnUnprovenStartServeNoStaleRow` |
| [declared-loss-drops-writes](bugs/declared-loss-drops-writes.md) | No copy of the write exists. The plan names the offsets, and needs a confirmation. | `LostMajorityScenarioTest.planNamesTheOffsetFromWhichWritesAreLost` |
| [failed-condition-applies-after-loss](bugs/failed-condition-applies-after-loss.md) | Only the lost nodes knew whether the entry had committed. The plan lists it. | `LostMajorityScenarioTest.planListsTheWriteWhoseConditionFailedOnTheLostMajority` |
| [repetition-gets-other-result-after-loss](bugs/repetition-gets-other-result-after-loss.md) | The acknowledged result existed only on the lost nodes. The plan lists the entry. | `LostMajorityScenarioTest.planListsTheChangeThatARepetitionReturns` |
| [wrong-clocks-shift-reads-by-time](bugs/wrong-clocks-shift-reads-by-time.md) | Each node observes the same as in a correction of clocks that were behind. | `ClockScenarioTest.timeFollowsAMajorityOfWrongClocks` |
| [nanoseconds-are-truncated](bugs/nanoseconds-are-truncated.md) | `TIMESTAMP` has microseconds, as in PostgreSQL and Iceberg, and all three views agree. | `OpenBugScenarioTest.timestampIsStoredToTheMicrosecond` |
| [rebooted-sole-replica-waits](bugs/rebooted-sole-replica-waits.md) | A power loss and a backup from before a move leave the same disk. | `FormerSoleVoterScenarioTest.onlyNodeServesAfterRebootDuringBlobOutageOnceItsDiskIsConfirmed` |
| [controller-outage-stalls-history](bugs/controller-outage-stalls-history.md) | A node cannot tell a lost majority from a partition behind which history is still committed. This holds because the blob store need not have conditional writes. | `OpenBugScenarioTest.historyWaitsForControllerMajorityAndThenCatchesUp` |
| [index-copy-restarts-in-blob-outage](bugs/index-copy-restarts-in-blob-outage.md) | No reachable copy has the changes that a staged range lacks. | `RebuildTest.copiesStagedRangeAgainAfterLogCutWhileBlobStoreIsDown` |

## Open

It is a [known issue](../docs/reference/known-issues.md), and its test is expected to fail. None loses data or gives a wrong answer.

| Bug | Note | Tests |
|---|---|---|
| [idle-index-fsync-hands-over-late](bugs/idle-index-fsync-hands-over-late.md) | The handover takes 10 s if no request waits. | `IndexStallScenarioTest.leaderHandsOverWhenFsyncThatDelaysNoWriteHangs` |
| [graceful-stop-resets-connections](bugs/graceful-stop-resets-connections.md) | A connection in its handshake is reset. | `GracefulStopTest.answersRequestInTheAcceptQueue` |

## The 90 reproductions

Independent testers had left a script for each of 90 earlier bugs, outside the repository. All ran on `8f9b22f2f`, with the adaptations of [the first check](independent-check-0.4.0.md#the-90-reproductions-of-earlier-bugs), and 75 passed.
The two scripts that upgrade started from release 0.3.0. The other 15 showed no regression. Their second runs were on `4ea6637f5`.

| Reproduction | Why it did not pass | Second run |
|---|---|---|
| `join-as-of-live-events-get-nulls`, `python-row-filter-wrong-rows`, `spark-cannot-read-table-named-history`, `spark-stream-omits-older-commits`, `spark-stream-resumes-on-other-table` | Spark needs Lodestar's jar. | They pass with it. |
| `purge-during-backup`, `foreign-restore-loses-history`, `foreign-restore-uses-cached-marker` | A restore of another cluster's table needs `--tiered-only`. | They pass with it. |
| `sink-misses-lost-writes`, `uncommitted-purge-after-recovery` | A declared loss needs `--confirm`. | They pass with it. |
| `audit-skips-history-files` | Its failed scan has the file repaired before the audit, which is then right. | It passes with the audit first. |
| `outdated-store-takes-commits` | It restarts the controller's leader until the node with the outdated store leads, which never happened. | It passes after six attempts. That node reports its store as unreadable, and no change is lost. |
| `stream-from-time-starts-early` | Its reader had printed nothing when the script stopped it after 9 s. The cores were overloaded, but the cause is not proven. | It passes unchanged. |
| `lease-with-stopped-clock` | The setting `lease` was removed. | None |
| `failed-condition-applies-after-loss` | A declared loss needs `--confirm`. | **The bug still shows.** It is [inherent](#inherent). |
