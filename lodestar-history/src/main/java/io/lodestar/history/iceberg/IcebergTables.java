package io.lodestar.history.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.parquet.FileLayout;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;

/**
 * Builds Iceberg table metadata from a head. Iceberg's own builder reads the system clock and
 * rejects snapshots that are ahead of it.
 */
public final class IcebergTables {
  /** The property of the current snapshot that lists each bucket's exclusive end offset. */
  public static final String END_OFFSETS_PROPERTY = "lodestar.end-offsets";

  /** The changelog's property that lists the offset from which each bucket is complete. */
  public static final String EARLIEST_OFFSETS_PROPERTY = "lodestar.earliest-offsets";

  /**
   * No file has this location. It is the only part of an engine's error that the catalog chooses.
   */
  private static final String UNREADABLE_LOCATION =
      "older commits are not listed - read them in batch, and set stream-from-timestamp to the time of a recent commit";

  private static final String LOST_LOCATION =
      "commits of this time were lost and repaired - read the changelog in batch, and set stream-from-timestamp to the time of a later commit";

  private IcebergTables() {}

  /**
   * Returns the id of the snapshots of a commit. A stream's checkpoint names no table, so the ids
   * of different tables must differ.
   */
  public static long getSnapshotId(TableStore store, long sequence) {
    long hash = Hashing.sha256().hashString(store.getDirectory(), StandardCharsets.UTF_8).asLong();
    return (1L << 62) + (hash >>> 3) + sequence;
  }

  /**
   * Returns the table metadata of {@code kind}, with the current snapshot and those that were
   * superseded after {@code supersededAfterMillis}. A changelog also lists those at which a stream
   * that was caught up then can be. Snapshots name no schema, so that all of them are read with
   * {@code schema}.
   */
  public static ObjectNode createMetadata(
      TableStore store, Head head, TableKind kind, Schema schema, long supersededAfterMillis) {
    ObjectNode metadata =
        createMetadata(
            store,
            head,
            kind,
            schema,
            kind.getState(head).snapshots(),
            supersededAfterMillis,
            /* servesStreams= */ kind == TableKind.CHANGELOG);
    if (kind == TableKind.SNAPSHOT && head.needsIcebergUpgrade()) {
      // Keeps engines from answering min and max from the inexact bounds of these manifests.
      metadata.withObjectProperty("properties").put("write.metadata.metrics.default", "counts");
    }
    return metadata;
  }

  static ObjectNode createMetadata(
      TableStore store,
      Head head,
      TableKind kind,
      Schema schema,
      List<IcebergState.Snapshot> snapshots,
      long supersededAfterMillis,
      boolean servesStreams) {
    PartitionSpec spec = kind.createSpec(schema);
    ObjectNode metadata = JsonNodeFactory.instance.objectNode();
    metadata.put("format-version", IcebergWriter.FORMAT_VERSION);
    metadata.put("table-uuid", deriveUuid(head.table(), kind.getSuffix()));
    metadata.put("location", store.getBlobStore().getLocation(store.getDirectory()));
    metadata.put("last-sequence-number", head.sequence());
    metadata.put(
        "last-updated-ms", snapshots.isEmpty() ? 0 : snapshots.getLast().timestampMillis());
    metadata.put("last-column-id", FileLayout.getMaxFieldId(schema));
    metadata.put("current-schema-id", spec.schema().schemaId());
    metadata.putArray("schemas").add(parseJson(SchemaParser.toJson(spec.schema())));
    metadata.put("default-spec-id", spec.specId());
    metadata.putArray("partition-specs").add(parseJson(PartitionSpecParser.toJson(spec)));
    metadata.put("last-partition-id", spec.fields().getLast().fieldId());
    metadata.put("default-sort-order-id", 0);
    metadata.putArray("sort-orders").add(parseJson(SortOrderParser.toJson(SortOrder.unsorted())));
    // Makes Iceberg's own cleanup procedures refuse to run: they do not know the range index.
    metadata.putObject("properties").put("gc.enabled", "false");

    ArrayNode snapshotNodes = metadata.putArray("snapshots");
    ArrayNode log = metadata.putArray("snapshot-log");
    int firstIndex = Math.max(0, snapshots.size() - 1);
    while (firstIndex > 0 && snapshots.get(firstIndex).timestampMillis() > supersededAfterMillis) {
      firstIndex--;
    }
    // The data files of earlier snapshots may be collected, so no time selects them.
    int firstLoggedIndex = firstIndex;
    if (servesStreams) {
      firstIndex = new IcebergState(null, snapshots).findLastAppend(firstIndex);
    }
    if (kind == TableKind.CHANGELOG && (firstIndex > 0 || mayLackEarlierSnapshots(snapshots))) {
      snapshotNodes.add(
          createSnapshot(
              createUnreadableParent(store, snapshots, firstIndex), UNREADABLE_LOCATION));
    }
    for (int index = firstIndex; index < snapshots.size(); index++) {
      boolean current = index == snapshots.size() - 1;
      IcebergState.Snapshot snapshot = snapshots.get(index);
      ObjectNode node =
          createSnapshot(
              snapshot,
              snapshot.marksLostCommits()
                  ? LOST_LOCATION
                  : store.getLocation(snapshot.manifestList()));
      if (!snapshotNodes.isEmpty()) {
        node.set(
            "parent-snapshot-id", snapshotNodes.get(snapshotNodes.size() - 1).get("snapshot-id"));
      }
      snapshotNodes.add(node);
      if (index >= firstLoggedIndex) {
        // Lost commits can have any time after the snapshot before them.
        long startMillis =
            snapshot.marksLostCommits() && index > 0
                ? snapshots.get(index - 1).timestampMillis() + 1
                : snapshot.timestampMillis();
        log.addObject().put("timestamp-ms", startMillis).put("snapshot-id", snapshot.id());
      }
      if (current) {
        node.withObjectProperty("summary")
            .put(END_OFFSETS_PROPERTY, Longs.join(",", kind.getEndOffsets(head)));
        if (kind == TableKind.CHANGELOG) {
          node.withObjectProperty("summary")
              .put(EARLIEST_OFFSETS_PROPERTY, Longs.join(",", head.earliestOffsets()));
        }
        metadata.put("current-snapshot-id", snapshot.id());
        metadata
            .putObject("refs")
            .putObject("main")
            .put("snapshot-id", snapshot.id())
            .put("type", "branch");
      }
    }
    return metadata;
  }

  static String deriveUuid(TableInfo table, String suffix) {
    return UUID.nameUUIDFromBytes((table.uuid() + suffix).getBytes(StandardCharsets.UTF_8))
        .toString();
  }

  static JsonNode parseJson(String json) {
    return Json.decode(json.getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  /** A relocation replaces all snapshots with one that has their rows, but that streams skip. */
  private static boolean mayLackEarlierSnapshots(List<IcebergState.Snapshot> snapshots) {
    return snapshots.size() >= IcebergWriter.MAX_SNAPSHOT_COUNT
        || (!snapshots.isEmpty()
            && snapshots.getFirst().rowCount() > 0
            && !snapshots.getFirst().operation().equals(DataOperations.APPEND));
  }

  /**
   * Returns a snapshot that stands for all before {@code index}. Iceberg starts a stream at the
   * oldest listed snapshot if it finds none that is old enough, so reading that one has to fail.
   */
  private static IcebergState.Snapshot createUnreadableParent(
      TableStore store, List<IcebergState.Snapshot> snapshots, int index) {
    IcebergState.Snapshot child = snapshots.get(index);
    IcebergState.Snapshot parent = index > 0 ? snapshots.get(index - 1) : null;
    long sequence = parent == null ? child.sequence() - 1 : parent.sequence();
    return new IcebergState.Snapshot(
        sequence,
        parent == null ? child.timestampMillis() - 1 : parent.timestampMillis(),
        DataOperations.APPEND,
        UNREADABLE_LOCATION,
        0,
        0,
        parent == null ? getSnapshotId(store, sequence) : parent.id());
  }

  private static ObjectNode createSnapshot(IcebergState.Snapshot snapshot, String listLocation) {
    ObjectNode node = JsonNodeFactory.instance.objectNode();
    node.put("snapshot-id", snapshot.id());
    node.put("sequence-number", snapshot.sequence());
    node.put("timestamp-ms", snapshot.timestampMillis());
    node.put("manifest-list", listLocation);
    node.putObject("summary")
        .put("operation", snapshot.operation())
        .put("total-data-files", String.valueOf(snapshot.fileCount()))
        .put("total-records", String.valueOf(snapshot.rowCount()));
    return node;
  }
}
