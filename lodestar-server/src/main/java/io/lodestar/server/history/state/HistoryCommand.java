package io.lodestar.server.history.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Marker;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A change of the controller's replicated history state, stored as JSON. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryCommand.ChooseStore.class, name = "chooseStore"),
  @JsonSubTypes.Type(value = HistoryCommand.AdvanceGeneration.class, name = "generation"),
  @JsonSubTypes.Type(value = HistoryCommand.AcceptFile.class, name = "accept"),
  @JsonSubTypes.Type(value = HistoryCommand.Publish.class, name = "publish"),
  @JsonSubTypes.Type(value = HistoryCommand.PublishFiles.class, name = "publishFiles"),
  @JsonSubTypes.Type(value = HistoryCommand.PublishExpiry.class, name = "publishExpiry"),
  @JsonSubTypes.Type(value = HistoryCommand.AdoptMarker.class, name = "adopt"),
  @JsonSubTypes.Type(value = HistoryCommand.RaiseFence.class, name = "fence"),
  @JsonSubTypes.Type(value = HistoryCommand.AdvanceCollection.class, name = "collection"),
  @JsonSubTypes.Type(value = HistoryCommand.RaiseEpoch.class, name = "epoch"),
  @JsonSubTypes.Type(value = HistoryCommand.RetainTable.class, name = "retain"),
  @JsonSubTypes.Type(value = HistoryCommand.RecordFinalCommit.class, name = "finalCommit"),
  @JsonSubTypes.Type(value = HistoryCommand.PurgeTable.class, name = "purge"),
  @JsonSubTypes.Type(value = HistoryCommand.ForgetTable.class, name = "forget"),
  @JsonSubTypes.Type(value = HistoryCommand.RecordLostObjects.class, name = "lostObjects"),
  @JsonSubTypes.Type(value = HistoryCommand.RequestRestore.class, name = "requestRestore"),
  @JsonSubTypes.Type(
      value = HistoryCommand.DiscardRestoreRequest.class,
      name = "discardRestoreRequest"),
  @JsonSubTypes.Type(value = HistoryCommand.StartRestore.class, name = "startRestore"),
  @JsonSubTypes.Type(value = HistoryCommand.AdvanceRestore.class, name = "advanceRestore"),
  @JsonSubTypes.Type(value = HistoryCommand.AbortRestore.class, name = "abortRestore"),
  @JsonSubTypes.Type(value = HistoryCommand.RequestPurge.class, name = "requestPurge"),
  @JsonSubTypes.Type(
      value = HistoryCommand.RecordUnregistration.class,
      name = "recordUnregistration"),
  @JsonSubTypes.Type(value = HistoryCommand.PinExternalHead.class, name = "pinExternalHead"),
  @JsonSubTypes.Type(value = HistoryCommand.RestartRestore.class, name = "restartRestore"),
  @JsonSubTypes.Type(value = HistoryCommand.RetainRestore.class, name = "retainRestore"),
  @JsonSubTypes.Type(value = HistoryCommand.FinishLoading.class, name = "finishLoading"),
  @JsonSubTypes.Type(value = HistoryCommand.ScheduleRelease.class, name = "scheduleRelease"),
  @JsonSubTypes.Type(value = HistoryCommand.PinSource.class, name = "pin"),
  @JsonSubTypes.Type(value = HistoryCommand.ReleasePins.class, name = "release")
})
public sealed interface HistoryCommand {
  /** Binds the cluster to the blob store with the claim {@code storeId}, unless it is bound. */
  record ChooseStore(UUID storeId) implements HistoryCommand {}

  /** Makes every copy of the blob store that lacks {@code generation} count as down. */
  record AdvanceGeneration(StoreGeneration generation) implements HistoryCommand {}

  /** Queues a file for publication, if it continues the accepted ranges. */
  record AcceptFile(int tableId, ChangelogFile file, int[] epochs) implements HistoryCommand {}

  /**
   * Makes {@code head} the table's commit number {@code sequence}, if that is the next one.
   *
   * @param fileCount how many of the oldest accepted files it contains
   * @param minStamp the lowest stamp of its other new data files
   */
  record Publish(int tableId, long sequence, String head, int fileCount, long minStamp)
      implements HistoryCommand {}

  /**
   * Applies a {@code publish} that an earlier leader has written, if the table still has the commit
   * {@code parentHead}, and its oldest accepted files are {@code fileNames}.
   */
  record PublishFiles(Publish publish, String parentHead, List<String> fileNames)
      implements HistoryCommand {}

  /**
   * Applies {@code publish} only if the table's retention is still at most {@code retentionMicros}.
   * It may have been extended while the commit was written.
   */
  record PublishExpiry(Publish publish, long retentionMicros) implements HistoryCommand {}

  /**
   * Continues from a marker that is ahead of the state, after a restore or a forced recovery. With
   * the published marker, it only discards the accepted files and raises the fence.
   */
  record AdoptMarker(int tableId, Marker marker) implements HistoryCommand {}

  /** Refuses objects stamped below {@code fence} from now on. */
  record RaiseFence(int tableId, long fence) implements HistoryCommand {}

  record AdvanceCollection(int tableId, CollectionProgress progress) implements HistoryCommand {}

  /** Replaces the list of a table's objects that are unreadable and could not be repaired. */
  record RecordLostObjects(int tableId, List<LostObject> objects) implements HistoryCommand {}

  record RaiseEpoch(int tableId, int bucket, int epoch) implements HistoryCommand {}

  /** Starts the time for which a dropped table stays restorable, at the controller's age. */
  record RetainTable(UUID tableUuid, long ageMicros) implements HistoryCommand {}

  /** Records the final commit of a dropped table, unless it is known. */
  record RecordFinalCommit(UUID tableUuid, String head, long changeCount)
      implements HistoryCommand {}

  /**
   * Decides to purge a dropped table or a pending restore; any later leader completes that. A
   * forced recovery discards the request, because it also applies entries that were never
   * committed.
   */
  record RequestPurge(UUID tableUuid, String name) implements HistoryCommand {}

  /**
   * Has the table's objects deleted. Proposed only after its {@link RequestPurge} has committed.
   */
  record PurgeTable(UUID tableUuid) implements HistoryCommand {}

  /** Records the controller's age by which a purged table's markers were deleted. */
  record RecordUnregistration(UUID tableUuid, long ageMicros) implements HistoryCommand {}

  /** Records that the objects of a dropped table are gone. */
  record ForgetTable(UUID tableUuid) implements HistoryCommand {}

  /** Lets a later leader continue {@code request} until its {@link StartRestore}. */
  record RequestRestore(HistoryRpcs.RestoreTable request) implements HistoryCommand {}

  /** Ends a {@link RequestRestore} that has failed. */
  record DiscardRestoreRequest(UUID requestId) implements HistoryCommand {}

  /**
   * Records a restore and pins its source, which has the id {@code sourceId} if it has replicas.
   *
   * @param external whether the source belongs to another cluster
   */
  record StartRestore(PendingRestore restore, @Nullable Integer sourceId, boolean external)
      implements HistoryCommand {}

  /** Chooses the head of an external source, unless the restore {@code tableUuid} has one. */
  record PinExternalHead(UUID tableUuid, String head) implements HistoryCommand {}

  /**
   * Replaces the pending restore {@code tableUuid}, whose objects are deleted, by {@code restore}.
   */
  record RestartRestore(UUID tableUuid, PendingRestore restore) implements HistoryCommand {}

  /** Ends a pending restore, and keeps its copy as a dropped table. */
  record RetainRestore(UUID tableUuid, long timeMicros) implements HistoryCommand {}

  /** Records that every bucket of a restored table has served. */
  record FinishLoading(UUID tableUuid) implements HistoryCommand {}

  /** Publishes the next commit of a restore whose table does not exist yet. */
  record AdvanceRestore(UUID tableUuid, PendingRestore.Progress progress)
      implements HistoryCommand {}

  /** Ends a restore, unless its table was created. Only build 4e0750cc logged {@code purge}. */
  record AbortRestore(UUID tableUuid, boolean purge) implements HistoryCommand {}

  /** Pins the source of a restored table again, after a forced recovery has lost its pins. */
  record PinSource(UUID tableUuid, UUID sourceUuid, @Nullable Integer sourceId, boolean external)
      implements HistoryCommand {}

  /** Starts the plan lifetime before {@link ReleasePins}, at the controller's age. */
  record ScheduleRelease(UUID tableUuid, long ageMicros) implements HistoryCommand {}

  /** Ends the pins of a restored table that borrows no file any more. */
  record ReleasePins(UUID tableUuid) implements HistoryCommand {}
}
