package io.lodestar.history.iceberg;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.parquet.FileLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Writes the Iceberg (format version 2) objects of one commit. They are derived from the range
 * index and the base pages.
 */
public final class IcebergWriter {
  static final int FORMAT_VERSION = 2;

  /** Some minutes of commits, for readers that follow the changelog snapshot by snapshot. */
  static final int MAX_SNAPSHOT_COUNT = 64;

  private static final org.apache.iceberg.Schema MANIFEST_LIST_SCHEMA =
      new org.apache.iceberg.Schema(
          ManifestFile.PATH,
          ManifestFile.LENGTH,
          ManifestFile.SPEC_ID,
          ManifestFile.MANIFEST_CONTENT.asRequired(),
          ManifestFile.SEQUENCE_NUMBER.asRequired(),
          ManifestFile.MIN_SEQUENCE_NUMBER.asRequired(),
          ManifestFile.SNAPSHOT_ID,
          ManifestFile.ADDED_FILES_COUNT.asRequired(),
          ManifestFile.EXISTING_FILES_COUNT.asRequired(),
          ManifestFile.DELETED_FILES_COUNT.asRequired(),
          ManifestFile.ADDED_ROWS_COUNT.asRequired(),
          ManifestFile.EXISTING_ROWS_COUNT.asRequired(),
          ManifestFile.DELETED_ROWS_COUNT.asRequired(),
          ManifestFile.PARTITION_SUMMARIES);

  /**
   * A data file. Engines answer {@code min} and {@code max} from the bounds, by field id, so each
   * must be a value that the file holds.
   */
  record Entry(
      String name,
      long length,
      long rowCount,
      long sequence,
      List<Number> partition,
      Map<Integer, ByteBuffer> lowerBounds,
      Map<Integer, ByteBuffer> upperBounds) {}

  private final TableStore store;
  private final Schema schema;
  private final long sequence;
  private final ObjectNames names;

  public IcebergWriter(TableStore store, Schema schema, long sequence, ObjectNames names) {
    this.store = store;
    this.schema = schema;
    this.sequence = sequence;
    this.names = names;
  }

  public Manifest writeChangelogManifest(List<ChangelogFile> files) {
    return writeManifest(TableKind.CHANGELOG, Lists.transform(files, IcebergWriter::createEntry));
  }

  /** Returns null if {@code bases} have no files. */
  public @Nullable Manifest writeBaseManifest(TableKind kind, List<Base> bases) {
    List<Entry> entries = createEntries(kind, bases);
    return entries.isEmpty() ? null : writeManifest(kind, entries);
  }

  static List<Entry> createEntries(TableKind kind, List<Base> bases) {
    List<Entry> entries = new ArrayList<>();
    for (Base base : bases) {
      // A base's range of offsets and its timestamp need not occur in a live row.
      Map<Integer, ByteBuffer> bounds = Map.of(FileLayout.BUCKET.id(), encodeInt(base.bucket()));
      for (Base.BaseFile file : base.files()) {
        entries.add(
            new Entry(
                file.name(),
                file.length(),
                file.rowCount(),
                base.sequence(),
                kind == TableKind.BASES
                    ? List.of(base.bucket(), base.endOffset())
                    : List.of(base.bucket()),
                bounds,
                bounds));
      }
    }
    return entries;
  }

  /** Writes what a table of {@code head} needs beyond the objects of {@code parent}. */
  public IcebergState writeTable(
      TableKind kind, Head parent, Head head, String operation, long nowMicros) {
    // Time travel must not reach the inexact bounds of earlier releases.
    IcebergState state =
        kind == TableKind.SNAPSHOT && parent.needsIcebergUpgrade()
            ? IcebergState.EMPTY
            : kind.getState(parent);
    if (!kind.getManifests(head).equals(kind.getManifests(parent))
        || !Arrays.equals(kind.getEndOffsets(head), kind.getEndOffsets(parent))) {
      state = addSnapshot(kind, state, operation, kind.getManifests(head), nowMicros);
    }
    boolean isCurrent =
        state.metadataFile() != null
            && schema.equals(parent.table().schema())
            && Arrays.equals(head.earliestOffsets(), parent.earliestOffsets());
    return isCurrent ? state : writeMetadata(head, kind, state.snapshots());
  }

  /** Returns {@code previous} with one more snapshot, which consists of {@code manifests}. */
  private IcebergState addSnapshot(
      TableKind kind,
      IcebergState previous,
      String operation,
      List<Manifest> manifests,
      long nowMicros) {
    List<IcebergState.Snapshot> snapshots = new ArrayList<>(previous.snapshots());
    // Readers reject a snapshot log that goes back in time.
    long timestampMillis =
        Math.max(
            nowMicros / 1000, snapshots.isEmpty() ? 0 : snapshots.getLast().timestampMillis() + 1);
    snapshots.add(
        new IcebergState.Snapshot(
            sequence,
            timestampMillis,
            operation,
            writeManifestList(kind, manifests),
            manifests.stream().mapToLong(Manifest::countFiles).sum(),
            manifests.stream().mapToLong(Manifest::countRows).sum(),
            getSnapshotId(sequence)));
    while (snapshots.size() > MAX_SNAPSHOT_COUNT) {
      // The stream of a quiet table stays at an append, however many other snapshots follow it.
      IcebergState.Snapshot second = snapshots.get(1);
      boolean keepsFirst =
          kind == TableKind.CHANGELOG
              && snapshots.getFirst().addsChanges()
              && !second.addsChanges()
              && !second.marksLostCommits();
      snapshots.remove(keepsFirst ? 1 : 0);
    }
    return new IcebergState(null, snapshots);
  }

  /**
   * Writes the {@code metadata.json} of a table of {@code head}. The file lists only the current
   * snapshot, because older ones can be collected while it is current.
   */
  private IcebergState writeMetadata(
      Head head, TableKind kind, List<IcebergState.Snapshot> snapshots) {
    String name = names.newMetadataName("metadata.json");
    store
        .getBlobStore()
        .write(
            store.getBlobName(name),
            Json.encode(
                IcebergTables.createMetadata(
                    store,
                    head,
                    kind,
                    schema,
                    snapshots,
                    Long.MAX_VALUE,
                    /* servesStreams= */ false)));
    return new IcebergState(name, snapshots);
  }

  static Entry createEntry(ChangelogFile file) {
    long minOffset = Long.MAX_VALUE;
    long maxOffset = 0;
    long minTimestamp = Long.MAX_VALUE;
    long maxTimestamp = Long.MIN_VALUE;
    for (FileRange range : file.ranges()) {
      minOffset = Math.min(minOffset, range.startOffset());
      maxOffset = Math.max(maxOffset, range.endOffset() - 1);
      minTimestamp = Math.min(minTimestamp, range.minTimestamp());
      maxTimestamp = Math.max(maxTimestamp, range.maxTimestamp());
    }
    return new Entry(
        file.name(),
        file.length(),
        file.countChanges(),
        file.sequence(),
        List.of(ChangelogFile.getDay(minTimestamp)),
        encodeBounds(file.ranges().getFirst().bucket(), minOffset, minTimestamp),
        encodeBounds(file.ranges().getLast().bucket(), maxOffset, maxTimestamp));
  }

  private static Map<Integer, ByteBuffer> encodeBounds(int bucket, long offset, long timestamp) {
    return ImmutableSortedMap.of(
        FileLayout.BUCKET.id(),
        encodeInt(bucket),
        FileLayout.OFFSET.id(),
        Conversions.toByteBuffer(Types.LongType.get(), offset),
        FileLayout.TIMESTAMP.id(),
        Conversions.toByteBuffer(Types.TimestampType.withZone(), timestamp));
  }

  private Manifest writeManifest(TableKind kind, List<Entry> entries) {
    String name = names.newMetadataName("manifest.avro");
    PartitionSpec spec = kind.createSpec(schema);
    var partition = new PartitionData(spec.partitionType());
    var partitions = new IntSummaryStatistics();
    DataFiles.Builder builder = DataFiles.builder(spec).withFormat(FileFormat.PARQUET);
    var buffer = new InMemoryOutputFile(store.getLocation(name));
    ManifestWriter<DataFile> writer =
        ManifestFiles.write(FORMAT_VERSION, spec, buffer, getSnapshotId(sequence));
    try (writer) {
      for (Entry entry : entries) {
        for (int field = 0; field < entry.partition().size(); field++) {
          partition.set(field, entry.partition().get(field));
        }
        partitions.accept(entry.partition().getFirst().intValue());
        var metrics =
            new Metrics(
                entry.rowCount(), null, null, null, null, entry.lowerBounds(), entry.upperBounds());
        DataFile file =
            builder
                .withPath(store.getLocation(entry.name()))
                .withFileSizeInBytes(entry.length())
                .withPartition(partition)
                .withMetrics(metrics)
                .build();
        if (entry.sequence() == sequence) {
          writer.add(file, sequence);
        } else {
          writer.existing(
              file, getSnapshotId(entry.sequence()), entry.sequence(), entry.sequence());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + store.getLocation(name), e);
    }
    ManifestFile manifest = writer.toManifestFile();
    return new Manifest(
        name,
        storeAvroFile(name, buffer),
        sequence,
        manifest.minSequenceNumber(),
        manifest.addedFilesCount(),
        manifest.addedRowsCount(),
        manifest.existingFilesCount(),
        manifest.existingRowsCount(),
        partitions.getMin(),
        partitions.getMax());
  }

  private String writeManifestList(TableKind kind, List<Manifest> manifests) {
    String name = names.newMetadataName("snapshot.avro");
    var buffer = new InMemoryOutputFile(store.getLocation(name));
    try (FileAppender<GenericRecord> appender =
        Avro.write(buffer)
            .schema(MANIFEST_LIST_SCHEMA)
            .named("manifest_file")
            .createWriterFunc(DataWriter::create)
            .meta("format-version", String.valueOf(FORMAT_VERSION))
            .meta("snapshot-id", String.valueOf(getSnapshotId(sequence)))
            .meta("sequence-number", String.valueOf(sequence))
            .overwrite()
            .build()) {
      // A stream reads the positions below the count of added files, and those of a manifest start
      // after all files of the commit's preceding manifests.
      manifests.stream()
          .sorted(
              Comparator.comparing(
                  manifest -> manifest.sequence() != sequence || manifest.addedFileCount() == 0))
          .forEach(manifest -> appender.add(createListEntry(kind, manifest)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + store.getLocation(name), e);
    }
    storeAvroFile(name, buffer);
    return name;
  }

  private GenericRecord createListEntry(TableKind kind, Manifest manifest) {
    GenericRecord summary = GenericRecord.create(ManifestFile.PARTITION_SUMMARY_TYPE);
    summary.setField("contains_null", false);
    summary.setField("contains_nan", false);
    summary.setField("lower_bound", encodeInt(manifest.minPartition()));
    summary.setField("upper_bound", encodeInt(manifest.maxPartition()));
    GenericRecord entry = GenericRecord.create(MANIFEST_LIST_SCHEMA);
    entry.setField("manifest_path", store.getLocation(manifest.name()));
    entry.setField("manifest_length", manifest.length());
    entry.setField("partition_spec_id", 0);
    entry.setField("content", 0);
    entry.setField("sequence_number", manifest.sequence());
    entry.setField("min_sequence_number", manifest.minSequence());
    entry.setField("added_snapshot_id", getSnapshotId(manifest.sequence()));
    entry.setField("added_files_count", manifest.addedFileCount());
    entry.setField("existing_files_count", manifest.existingFileCount());
    entry.setField("deleted_files_count", 0);
    entry.setField("added_rows_count", manifest.addedRowCount());
    entry.setField("existing_rows_count", manifest.existingRowCount());
    entry.setField("deleted_rows_count", 0L);
    // Summaries are optional, and must cover all partition fields or none.
    entry.setField("partitions", kind == TableKind.BASES ? null : List.of(summary));
    return entry;
  }

  private long getSnapshotId(long commitSequence) {
    return IcebergTables.getSnapshotId(store, commitSequence);
  }

  /** Returns the length of the stored object. */
  @CanIgnoreReturnValue
  private long storeAvroFile(String name, InMemoryOutputFile buffer) {
    byte[] content = AvroChecksums.insertChecksum(buffer.toByteArray());
    store.getBlobStore().write(store.getBlobName(name), content);
    return content.length;
  }

  private static ByteBuffer encodeInt(int value) {
    return Conversions.toByteBuffer(Types.IntegerType.get(), value);
  }
}
