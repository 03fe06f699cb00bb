# The simulator

## Problem

Most ways to break a promise need two or three faults within milliseconds of each other. Tests on
real processes reach few of those schedules and cannot repeat one.

## Choices

- **The whole node and the whole client run in it,** not a model of them. Of the bugs below, only
  three were in Raft, and the models of Raft alone had missed all three.
- **The network behaves like TCP.** A partition delays frames and only a reset loses them. Dropping
  single frames would test recovery from something that cannot happen. `RandomizedRaftTest` does
  lose, duplicate and reorder messages.
- **A process can die between two disk operations of one task.** A task is otherwise atomic, so a
  write followed by its fsync would never leave unsynced data.
- **Each seed uses a few kinds of fault.** With all kinds at once the cluster is mostly down.
- **Linearizability needs no search.** Offsets give each key's order of writes, so each other
  operation takes the earliest state that explains it.
- **Line coverage of a batch of seeds chose the next faults.** Epochs with real loss, controller
  snapshots and page lookups had never run. The first of them produced most of the later bugs.

A seed costs about 0.2 s of one core and covers about 18 simulated seconds, 750 writes, 820 lookups
and 20 faults. The profile is flat: the largest item is JSON for the control plane, at 11%.

## Bugs that it found

| Seed | Symptom | Cause |
|---|---|---|
| 1269 | A reader never resumed | A control call tried a second node only after 1 s, so with a shorter request timeout it waited on the same silent node for ever. |
| 768 | Two readers got different changes at one offset | After a failed fsync the unwritten pages stay cached and clean. The restart read them and took them for durable, and a later power loss left a hole. The WAL now rewrites its last flush. |
| 768 | The same | That hole and a damaged file were two lost disks, which recovery did not notice ([replication](replication.md)). |
| 13212, 13784, 21340 | A second leader, with an almost empty log | A survivor whose configuration named only lost nodes led alone. |
| 100101 | History ended below the start of the hot log | After a forced recovery the controller overwrote a commit marker with its own unpublished commit of the same sequence. |
| 102968 | A move never ended | All new replicas were empty and knew only each other, so none learned whom to ask. |
| 200016 | Writes were refused after a forced recovery | The controller had forgotten an added column. The client's refusal is correct, but published files could hold that column too, and its id would have been reused. It is now restored from history. |
| 403601 | After a forced recovery, an index disagreed with history | The survivor cut an uncommitted tail that had the length of published history, before the new epoch had compared the two. The log is now kept until then. |
| 2102717 | A bucket stayed unavailable after one wiped disk | A replica that had been down since before its table existed counted as a second lost disk ([empty disks](empty-disks.md)). |
| 3025924, 3027058, 3059585, 3060403, 3078924 | A bucket stayed unavailable after two nodes were declared lost | The survivor had been cut off since the table's creation, so it had no log and no configuration ([empty disks](empty-disks.md)). |
| 3032838 | Two replicas were marked as having lost data, although their logs were complete | The first had caught up and reported itself healthy, but a full disk kept its cleared mark from being stored. The second disk was then restored, and a crash brought the first mark back. A replica now counts as recovering until the cleared mark is durable. |
| 125 of 1,000 seeds of a new schedule | A client failed for ever with "table was dropped" | A node that had been cut off since before the table existed answered `NOT_FOUND`. No earlier schedule had hidden the checked table from a node. Seeds that end in 95 to 99 now do, if they have a spare node. |
| 1 of 1,500 seeds of a schedule that crashes survivors during a forced recovery, as seeds that end in 87 to 97 now do | Lookups timed out for ever | A column had reached a follower through the bucket's log, but not through the metadata, before the controller's majority was lost. No client could decode those rows. A shard now reports such columns (`ColumnRestorer`). |
| 4 of 3,000 seeds of that schedule, with more kinds of fault before the loss | **History had two rows for one key** | A new epoch compared the survivor's tail with history by end offset and timestamp. After a clock had been ahead, both branches repeated the same timestamp. A leader's timestamps now start `term` microseconds above the log's last, so branches differ. |
| 1 of those | A sole survivor never got new replicas | It led in a lower term than the lost leader had, and the controller kept that leader's report. |
| 1 of those | A bucket stayed unavailable | The new replica of an unfinished move counted as a lost disk ([empty disks](empty-disks.md)). |

A first trial of losing the majority while replicas move, after nodes were drained and added, failed
10 of 2,000 seeds:

| Seeds | Symptom | Cause |
|---|---|---|
| 4 | **Two leaders, or entries overwritten below a commit index**, or a follower that never caught up | A learner had a more complete log than the surviving voter, and nobody counted it. With a lost majority, all surviving members now vote. |
| 4 | A bucket waited for a voter without a replica | The controller's survivor did not know a node that had joined, so it undid that node's moves. A node without a controller now pushes its metadata to peers that have less. |
| 2 | The same | The survivor had missed the removal of a voter, which had since deleted its replica. Voters that the placement no longer names now count as lost. |

After these fixes, that trial failed none of 5,000 new seeds on `f3d1b5b`. Two failures of the 2,500
seeds before it left a bucket unavailable. In one, the survivor still did not know the joined node when
the losses were declared; the runbook now has the operator wait until the status shows it. In the other, neither survivor had a log. That trial was not
committed, so its seed cannot be repeated, and its cause is unknown.

Seeds that end in 72 to 79 now run such a schedule (`LossDuringMoves`). Any two nodes may be lost, new ones included. In those from 76 on, the lagging node
can also miss the table's creation, and survivors may crash after the loss. An `Operator` follows the runbook, and sees only the status.

| Seeds | Symptom | Cause |
|---|---|---|
| 6125273 | **Two leaders in one term** | A survivor's round asked the placement's voters, but not its leaving replicas. The only newer log was on one of those, whose move had been cancelled. |
| 5 of 2,000 | `node remove --lost` was refused for a node that `node list` showed | The call reached a node that had missed that node's join. It now adopts its peers' metadata first, and asks the members that it learns of. |
| 4 of 2,000 | A group waited for a lost node | The operator had read the status only once, from a survivor that did not know that node yet. The runbook now says to repeat it. |
| 6447675 | A running node never reached the controller again | It had been cut off while the controller moved to new nodes, and all nodes that it knew were lost. The controller now sends its metadata to silent members. |
| 6305479 | A wiped node never joined | All of its seeds were lost nodes. The runbook now says to replace them. |

Seeds that end in 80 to 83 fill several disks, which [found more](full-disks.md). The first 100,000 seeds with both schedules found three more bugs:

| Seeds | Symptom | Cause |
|---|---|---|
| 7078175 | **A replica diverged**, and its checksum stopped it | A new replica had the lost leader's snapshot, but not the entry that added it. It could not be elected, so a shorter log won, and it kept the snapshot as committed. It now discards such a log. |
| 7035180, 7054259 | A disk with free space counted as full for ever | The WAL's reserve had failed to grow, and stayed marked as depleted after its target had fallen again. |
| 7040782 | A new leader never served | A follower dropped an entry while unsynced ones counted against its reserve, and never asked for it again. |

The next 100,000, and 5,000 more of `LossDuringMoves` alone, found four stalls:

| Seed | Symptom | Cause |
|---|---|---|
| 8008778 | A bucket stayed unavailable | The survivor's configuration named a learner that had been cut off until its removal. It had no replica and no tombstone, so it never answered. |
| 9011678 | The same | No survivor had a log, and the only one held back for a lower id that had asked it during a move since cancelled ([empty disks](empty-disks.md)). This matches the first trial's untraced failure. |
| 9027872 | A move never ended | An idle follower had reported that its index had no space, and never that this had ended. |
| 8012881 | A disk stayed full | A restarted follower took a burst of entries before its WAL had first measured the free space. |

In seed 12016978 a recovered controller omitted a running node. Its survivor, a deposed leader, had an uncommitted edit with the same metadata version as that node's
committed join, and a tie favored the log. The cached metadata now wins, and a committed table no longer inherits the history state of an uncommitted one with its id.

In seeds 14014673 and 14025275 a forced recovery of the controller waited indefinitely for a learner without a replica: the lost leader had committed that placement but sent it to no node's cache.
A node now copies its controller replica's applied metadata to its cache when a heartbeat fails and before it marks a node lost, and its peers fetch it from there.

In seed 13038062 a bucket lost one node while another rebooted, and 4 s later the status had no warning, so the operator confirmed no disk. The leader took 1.5 s to step down
and 1 s to report it, and the controller listed it for a grace period of another 1.5 s. A group without a quorum of live, proven disks now has no grace period.

A survivor also applies its uncommitted drop before the recovery reverts it. That deleted the table's named readers, and an uncommitted `--purge` erased the history of a later
restorable drop. Both now require the fenced drop, which is proposed only after the drop has committed. If the survivor missed the fence of a committed purge, the table stays restorable.

Seeds 11471 and 12637 were faults of the simulator: a connection to a paused process that then lost
power was never reset, and the administration client knew only nodes that had been destroyed.

A seed repeats a run only on the same commit, because any change of timing changes the schedule.
The seeds stay in `RandomRunTest` only as further schedules. [Scripted tests](#do-the-old-bugs-stay-caught) keep the bugs from returning.

## Seeds run

| Commit | Seeds | Failed |
|---|---|---|
| `6ae0fa2` | 1,000,000 to 1,099,999 | 0 |
| `526c6d0` | 2,100,000 to 2,117,999 | 1, fixed |
| `7f1de86` | 3,000,000 to 3,098,999, and 10,000 from 3,100,000 | 6, fixed |
| Three commits before `f3d1b5b` | 29,000 between 4,000,000 and 4,038,999 | 0 |
| `f3d1b5b` | 5,000,000 to 5,099,999 | 0 |
| `7b0a071` | 7,000,000 to 7,099,999 | 4, fixed |
| `382f23d` | 8,000,000 to 8,099,999 | 2, fixed |
| `382f23d` | 5,000 from 9,000,000 that end in 72 to 79 | 2, fixed |
| `a262fc1` | 10,000,000 to 10,099,999 | 0 |
| `4782b43` | 11,000,000 to 11,003,999, the first with random schemas, names, clocks, keys and links | 1, fixed |
| `55e3ce0` | 12,000,000 to 12,031,999 | 7: 4 fixed, and 3 [with 4 KiB files](cut-links.md#the-test) |
| `0aeaa4a` | 13,000,000 to 13,047,999 | 3, fixed |
| `25e1b70` | 14,000,000 to 14,029,999 | 2, fixed |
| `2a81079` | 15,000,000 to 15,029,999 | 2, fixed: a client took an outdated routing as proof that a new column was lost |
| `505e433` | 16,000,000 to 16,003,999 | 0 |

The first batch applied 75 million writes and answered 83 million lookups through 2.0 million faults, in
514 simulated hours. It took 4 minutes on 80 cores. The one on `f3d1b5b` applied 76 million writes through 2.0 million faults in 607
simulated hours, and took 12 minutes on 32 cores. The last one applied 79 million writes through 2.0 million faults in 675 simulated hours, and took 8
minutes on 64 cores. Each of the two batches before it still failed in the two new schedules, so rarer failures there are likely.

More seeds of one schedule found less than new schedules did. Those 29,000 seeds all passed, while
7,500 seeds of changed schedules found eight bugs in the same code.

## Do the old bugs stay caught?

Each fix was reverted alone, without being committed, and only directed tests ran against it. The
rows marked new had no such test before.

| Seed or bug | Test that failed |
|---|---|
| 1269 (new) | `controlCallWithShortTimeoutTriesAnotherNode` |
| 768, the rewrite | `failedSyncStopsTheNode` |
| 768, two lost disks | `lossOfTwoDisksIsReportedInsteadOfServingOldData`, `twoWipedReplicasWaitUntilOneIsDeclaredLost` |
| 13212, either half of the fix | `survivorOfOutdatedConfigurationDoesNotLeadAlone` |
| 100101 (new) | `markerOfLostMajorityWinsOverUnpublishedCommitOfEqualSequence` |
| 102968 | `groupMovesToReplicaThatKnowsNoMember` |
| 200016 | `soleSurvivorRecoversColumnsAndRowsFromHistory` |
| 403601 | `uncommittedTailGivesWayToHistoryOfTheSameLength` |
| 2102717 | `replicaThatMissedTheCreationDoesNotCountAsLostDisk` |
| 3025924 (new) | `survivorsThatNeverHadLogContinueFromHistory` and 2 more |
| 3032838 (new) | `replicaIsRecoveringUntilItsClearedMarkIsDurable` |
| A table reported as dropped (new) | `nodeThatMissedTheCreationOfTableDoesNotDenyIt` |
| A column that only a log held (new) | `columnThatOnlySurvivingLogHoldsIsRestored` |
| Equal timestamps on two branches (new) | `uncommittedTailGivesWayToHistoryOfTheSameLength`, with a clock that was ahead |
| A move's new replica counted as lost (new) | `newReplicaOfUnfinishedMoveDoesNotCountAsLostDisk` |
| A learner's log ignored (new) | `learnerWithMostCompleteLogLeadsAfterLossOfMajority` |
| A joined node forgotten (new) | `survivorLearnsOfNodeThatJoinedWhileItWasCutOff` |
| A removed voter awaited (new) | `survivorDoesNotWaitForVoterWhoseRemovalItMissed` |
| A leaving replica not asked (new) | `survivorAsksLeavingReplicaBeforeItLeadsAlone` |
| A lost node that the called node did not know (new) | `nodeThatMissedTheJoinOfLostNodeDeclaresItLost` |
| A node that knows only lost nodes (new) | `controllerFindsNodeThatKnowsOnlyLostNodes` |
| 7078175 (new) | `newReplicaDiscardsSnapshotThatIsAheadOfTheSurvivor` |
| 7035180 (new) | `depletionEndsWhenTheTargetFallsToTheSizeOfTheFile` |
| 7040782 (new) | `followersOutOfSpaceLetNewLeaderCommitOlderEntries`, with a reserve that is short at first |
| 8008778 (new) | `survivorDoesNotWaitForLearnerThatNeverOpenedItsReplica` |
| 9011678 (new) | `requestFromBeforeAnyLossDoesNotBlockTheReplacementOfLog`, which went with that mechanism; `survivorsWithoutLogStartOneOnlyOnRequest` tests its replacement |
| 9027872 (new) | `replicaWithoutSpaceForItsIndexHandsOverAndStopsAppending` |
| 8012881 (new) | `knowsFromTheStartThatItIsOutOfSpace` |
| No reserve (new) | `nodesStartOnFullDisksAndReleaseTheirWal`, `diskWithoutFreeSpaceStartsAndFreesSegments` |
| A full follower appends (new) | `followerReservesSpaceToReleaseItsWalAfterBlobOutage`, `replicaWithoutSpaceForItsIndexHandsOverAndStopsAppending` |
| A full follower blocks a new term (new) | `followersOutOfSpaceLetNewLeaderCommitOlderEntries` |
| One shard retains another's space (new) | `retainedWalGivesWayBeforeWritesAreRefused` |
| The cut waits for a failing flush (new) | `indexBehindTheLogStartIsRebuiltExactly` |
| Merges start too late to fit (new) | `mergesCachedBucketsEarlyWhenSpaceIsScarce` |
| Writes starved by index misses (new) | `keysThatNeedReadOnlyAfterTheirPrefetchAreReadTogether` |
| Expiry during a compaction (new) | `expirySkipsTheSegmentsOfRunningCompaction` |
| 6011591 and 6013058, a false alarm of the audit (new) | `auditIgnoresUncommittedTailUntilTheEpochStarts` |
| 14014673 and 14025275 (new) | `survivorDistributesThePlacementOfALearnerThatTheLostLeaderSentToNoNode` |
| 15016946 and 15025829 (new) | `routingThatIsOlderThanANewColumnDoesNotFailTheHandle` |
| 8212092 (new) | `completeNodesThatAreDownDoNotLowerTheMajorityThatReleasesAVersion` |
| 9406381 | `newLeaderServesAlthoughItsIndexCannotFlushItsBacklog` |
| 9513345 and 9523243 (new) | `writeThatWaitsForAnElectionIsNotLoggedBehindTheFence` |

The last six rows were checked on 0.4.0, with several fixes reverted at once. Two of their tests first passed without the fix. The audit's history ended below the survivor's tail, which also held the first attempt of
the next write, so nothing was compared. The held write no longer reaches the log, but stays in the leader's queue, so that test checks that its credit is released.
The fixes of 10341, 13038062 and 8104476 came with `purgedTableIsNotRestoredFromCachedMetadata`, `formerLeaderHasGracePeriodOnlyWithQuorumOfLiveProvenDisks` and
`outdatedReadinessIsCorrectedInAnIdleGroup`, and were not reverted again.

## Can the checks fail?

Each bug below was introduced alone, without being committed. Against it ran 67 tests (the
scripted scenarios and `RandomizedRaftTest`, the "model") and simulator seeds 0 to 99. All of them
passed without a bug.

| Bug | Tests that failed | Seeds of 100 that failed |
|---|---|---|
| A follower acknowledges before its fsync | Model; `writeWaitsForTheSyncsOfTheLeaderAndOfOneFollower` and 1 more | 0 |
| The leader commits past its own fsync | `leaderDoesNotCommitPastItsOwnSync` | 0 |
| The leader commits without a follower | Model; `truncatedWritesAppearNowhere` and 9 more | 19 (P1, P3, invariants) |
| The overlay is kept across terms | `concurrentReservationsNeverOversell` and 4 more | 6 (P4) |
| Lookups skip ReadIndex | `deposedLeaderAnswersNoLookup` and 2 more (P2, P6) | 1 (P2) |
| The WAL is deleted before it is published | `blobOutageRefusesWritesAndLosesNothing` and 5 more | 46 (liveness) |
| Retries are not deduplicated | `retryAfterLostReplyGetsTheOriginalResult` and 10 more | 37 (P1) |
| An old disk is trusted | `oldOrEmptyDiskKeepsBucketUnavailableUntilCurrentReplicaReturns` and 2 more | 1 (P3) |
| A recovering replica votes below its bound | Model; `lossOfTwoDisksIsReportedInsteadOfServingOldData` | 0 |
| Votes ignore the candidate's log | Model; `groupMovesToReplicaThatKnowsNoMember` | 12 (P1, invariants) |
| A wiped replica of a new bucket counts as new | `wipedReplicaOfNewBucketWaitsForTheReplicaThatHasItsData` | 0 |
| The log is cut while an epoch is pending | `uncommittedTailGivesWayToHistoryOfTheSameLength` | 0 |

Five of the 12 survive 100 random seeds, so the scenarios and the model are not redundant.

The experiment also found weak tests. `truncatedWritesAppearNowhere`, written for the overlay, did
not catch that bug: a failed condition of the background load rolled the stale overlay back. It now
also runs without that load. In an earlier round, "recovery does not ask learners" had passed every
test, which led to `wipedLeaderWaitsForLearnerThatItMayHavePromoted`.

## Fuzzing inside the simulator

A decoder that is called alone never sees the state in which it runs, so `WireFuzzTest` damages the
frames of a live cluster. No damaged request stopped a node. These findings are fixed, after which
400 new seeds of each kind passed, as did 300,000 of `WalFuzzTest`:

- A stream threw at an undecodable block, and skipped that block if it was polled again.
- An undecodable row threw on the client's loop, so its lookup never completed.
- A node with no shards or address, a routing without its nodes, and an entry shorter than its header
  were accepted, and failed later with an index or a null.

## An acknowledgment that arrived late

Of 20,000 new seeds on `fa7775a`, one failed: in 8104476, a learner of an idle group was never promoted. Its acknowledgment with no readiness arrived after the newer one that said ready. On a slow network, replies
travel on the append's connection and other messages on the follower's own, so they can overtake each other. A leader now polls each follower that it does not know to be ready.

The next 20,000 seeds had one failure too, [in the release of metadata](partial-placement.md). With both fixes, 20,000 further seeds passed.

Of 24,000 on `47c411c`, one left [a leader on a full disk](full-disks.md#a-leader-that-could-not-apply-its-first-entry) unable to serve. Two of the next 24,000 logged [a write behind a fence](fault-latency.md#where-a-kills-stall-goes). The first batch had
that bug too, and missed it.

With both fixed, 3 of 50,000 further seeds failed on `0317dd5`. **They are open, and not in the regression list.** None lost a write or returned a wrong row.

| Seed | Failure | What is known |
|---|---|---|
| 9604890 | A bucket stays without a leader after two of three nodes are declared lost | The forced recovery revived a dropped table. The survivor has no log of that bucket, crashed four times between the declarations, and starts no new one. `LogReplacement` refuses that to a replica that counts as having lost data; whether this one does was not checked. [Since fixed](bugs/survivor-without-replica-starts-no-log.md). |
| 9629358 | After two of four nodes are declared lost, an idempotency key is unknown, although it was acknowledged long before | Its write had failed its guard, so history does not have it. One survivor had been wiped, and the other had lost key blocks to a damaged file. Since [fixed](bugs/reused-key-block-numbers.md). |
| 9601052 | A bucket with one replica answers no request for 10 s, starting 6 s after its slow disk has recovered | Its node's tiering is stalled too. Tasks that were queued with the slow latency may explain it; that was [confirmed and fixed later](bugs/simulated-disk-stays-slow.md). |

## A restore that waited for a third node

The seeds 72000932 and 72002935 failed on commit `9b473260`, because the last restore did not return. In both, a drain was accepted while three other nodes remained, and one of those was then declared lost.
The restore waited for a third active node, as it should, although its message does not mention the drain. The run now cancels the drains in that case, as an operator would, and the restore must still complete. Both seeds pass with that change alone.
A reviewer (a model) agreed that the test was wrong, and noted that a wrongly accepted drain can no longer show as this timeout; `RebalancingIT` checks that refusal.
Seed 80002146 failed in the same way on `707d6a1c`, for a restore under a reused name. The run now cancels the drains before that wait too, and the seed passes with that change.

## Details in release 0.4.0

### Seeds and checkers

The simulator runs the production servers and clients on one thread, with simulated time, network,
disks and blob store. One seed decides the cluster (3 to 7 nodes), its settings, the table's schema, the load and the
faults, so a run can be repeated exactly on the same commit.

```sh
bin/simulate 1234           # one seed, with a log that shows the simulated time and the host
bin/simulate 0 10000        # seeds 0 to 9,999 on all cores; prints each seed that fails
bin/simulate 0 10000 4      # the same on 4 threads
```

A run injects some of the [kinds of fault](../lodestar-testkit/src/main/java/io/lodestar/testkit/simulation/fault/FaultKind.java)
for up to 20 s. Before that, about one run in four loses two nodes permanently, in seeds that end in 72 to 79 while replicas move,
and seeds that end in 80 to 83 fill several disks. Seeds from 100 on that end in 04 to 11 first replace voters, and copy indexes slowly. Of those seeds, the ones that end in 18 to 23 stall single connections, 26 to 28 pause clients, 29 to 31 leave no space for merges, and 84 to 86 fill disks under frequent controller snapshots. Seeds that end in 40 to 47 reuse a table name, with late administration calls. From 20,000,000 on, every third seed adds bursts of requests with timeouts from 1 ms to 4 s. After the faults end, the
From 30,000,000 on, most seeds have readers that use the replicas in their rack. From 35,000,000 to 39,999,999, half of them also pause single shards and network threads.
cluster must become healthy, accept writes, deliver every change to every reader and publish it in
history. These checkers then read what the clients recorded:

| Checker | Checks |
|---|---|
| `ChangelogChecker`, which the [promise check](../docs/reference/testing.md#the-promise-check) uses too | P1 to P6: each acknowledged write is in the changelog at its offset, once and whole, and no refused one is; readers agree, and before-images chain; history as of random offsets equals the replay; each bucket's writes, failed conditions, lookups and stream deliveries are linearizable |
| `IndexChecker` | P2: each replica's index equals the replay |
| `ProjectionReader`, `DerivedColumns` | Random projections equal the full changes; every column of every row read matches its write |
| `CutLinks` | P4: the lag stays bounded while one link is cut (seeds that end in 64 to 71) |
| `TimeChecker` | Reads by time, retention and the history lag against the true time, with [clocks](../docs/operations/clocks.md) weeks wrong (seeds that end in 48 to 55) |
| `BlobChecker` | P1, P4: no node deletes an object that the newest commit needs; each offset is in one file |
| `IdempotencyChecker` | P5: a key repeated across moves, wipes and new epochs gets its result or an unknown outcome, and applies once (seeds that end in 56 to 63) |
| `RestoreChain` | Every restore completes with its source's changes, and no node deletes a file that one borrows (seeds that end in 32 to 39) |
| `TransactionChecker` | P7 and P8: a transaction applies whole and at most once, each guard holds at its own change, and no cut splits one, whether it is requested, published or restored. Stock plus orders is conserved, and every prepare ends without its client. Seeds from 40,000,000 to 49,999,999 run only this, and also lose and repeat its messages; those that end in 8 fill the WAL, and those that end in 9 lose two nodes. |
| `VersionChecker` | No node of an old release receives or opens data of the new cluster version. Seeds from 70,000,000 to 79,999,999 move nodes between two releases under faults, and finalize the upgrade or roll it back. |
| `NameReuseChecker` | A dropped table serves nothing, and its restore has every acknowledged write; no call, position or bare offset acts on a later table |

Of seeds 15,000,000 to 15,029,999, all but two pass on commit `2a81079`, and those two pass now. The [journal](simulator.md) has every batch and the bugs that it found.
`bin/test` runs about 150 fixed seeds, and scripted scenarios
(`*ScenarioTest`). Two smaller models run many more schedules of replication alone, and take
`-Dseed=N` or `-Dseeds=N`:

```sh
bin/test -pl lodestar-raft -am -Dtest=RandomizedRaftTest -Dseeds=100000
bin/test -pl lodestar-testkit -am -Dtest=RandomizedReplicaHostTest -Dseeds=3000
```
