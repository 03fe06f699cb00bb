package io.lodestar.history.metadata;

import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.metadata.TableInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The root of a table's history after one commit. Everything that it references is immutable.
 *
 * @param sequence counts the table's commits, from 1. The head with sequence 0 is never stored.
 * @param earliestOffsets for each bucket, 0 or the end offset of its oldest base
 * @param tiered the end of the published changes
 * @param segments oldest first; in every bucket each continues the one before
 * @param basePages by page number, for the pages that have bases
 * @param baseSummaries by bucket
 * @param basesTable absent in a head of release 0.2.0
 * @param epochs null until the first commit of epochs, if release 0.2.0 started this history
 * @param compactions those in progress; absent before format version 3
 * @param cutLogId the cluster whose cuts have this table, or null if it has had no transaction
 */
public record Head(
    long sequence,
    TableInfo table,
    long[] earliestOffsets,
    Frontier tiered,
    List<Segment> segments,
    SortedMap<Integer, BasePage.Reference> basePages,
    List<BaseSummary> baseSummaries,
    IcebergState changelogTable,
    IcebergState snapshotTable,
    IcebergState basesTable,
    @Nullable EpochHistory epochs,
    List<Compaction> compactions,
    @Nullable UUID cutLogId) {
  public Head {
    basesTable = Objects.requireNonNullElse(basesTable, IcebergState.EMPTY);
    compactions = Objects.requireNonNullElse(compactions, List.of());
  }

  /** Returns the history of a table before its first commit. */
  public static Head createEmpty(TableInfo table, long nowMicros) {
    return createEmpty(
        table, new long[table.bucketCount()], Frontier.createEmpty(table.bucketCount()), nowMicros);
  }

  /** Returns a history without files that continues at {@code tiered}, for a restore. */
  public static Head createEmpty(
      TableInfo table, long[] earliestOffsets, Frontier tiered, long nowMicros) {
    return new Head(
        0,
        table,
        earliestOffsets,
        tiered,
        List.of(),
        new TreeMap<>(),
        Collections.nCopies(table.bucketCount(), BaseSummary.createEmpty(nowMicros)),
        IcebergState.EMPTY,
        IcebergState.EMPTY,
        IcebergState.EMPTY,
        EpochHistory.EMPTY,
        List.of(),
        /* cutLogId= */ null);
  }

  /** Returns the length of the files that a restore has yet to copy from other tables. */
  public long countBorrowedBytes() {
    return segments.stream().mapToLong(Segment::borrowedByteCount).sum()
        + basePages.values().stream().mapToLong(BasePage.Reference::borrowedByteCount).sum();
  }

  /** Returns the names of the metadata objects that this head needs. */
  public List<String> listMetadataNames() {
    List<String> names = new ArrayList<>();
    for (IcebergState state : List.of(changelogTable, snapshotTable, basesTable)) {
      if (state.metadataFile() != null) {
        names.add(state.metadataFile());
      }
      if (!state.snapshots().isEmpty()) {
        names.add(state.snapshots().getLast().manifestList());
      }
    }
    for (Segment segment : segments) {
      names.add(segment.index());
      names.add(segment.manifest().name());
    }
    for (BasePage.Reference page : basePages.values()) {
      names.add(page.name());
      page.listManifests().forEach(manifest -> names.add(manifest.name()));
    }
    return names;
  }

  /** Returns {@link #epochs}, or none. */
  public EpochHistory listEpochs() {
    return epochs == null ? EpochHistory.EMPTY : epochs;
  }

  /**
   * Returns whether release 0.2.0 or earlier wrote this head. It then lacks the table of all bases,
   * and the bounds in its base manifests are inexact. Any commit corrects both.
   */
  public boolean needsIcebergUpgrade() {
    return sequence > 0 && basesTable.metadataFile() == null;
  }

  public Head withSequence(long newSequence) {
    return new Head(
        newSequence,
        table,
        earliestOffsets,
        tiered,
        segments,
        basePages,
        baseSummaries,
        changelogTable,
        snapshotTable,
        basesTable,
        epochs,
        compactions,
        cutLogId);
  }

  public Head withIcebergTables(
      IcebergState newChangelogTable, IcebergState newSnapshotTable, IcebergState newBasesTable) {
    return new Head(
        sequence,
        table,
        earliestOffsets,
        tiered,
        segments,
        basePages,
        baseSummaries,
        newChangelogTable,
        newSnapshotTable,
        newBasesTable,
        epochs,
        compactions,
        cutLogId);
  }

  /** Returns this history as a substitute for the lost commit {@code lostSequence}. */
  public Head createSubstitute(long lostSequence, EpochHistory newEpochs) {
    // The fence may have passed the stamps of the compactions.
    return new Head(
        lostSequence,
        table,
        earliestOffsets,
        tiered,
        segments,
        basePages,
        baseSummaries,
        changelogTable,
        snapshotTable,
        basesTable,
        newEpochs,
        List.of(),
        cutLogId);
  }
}
