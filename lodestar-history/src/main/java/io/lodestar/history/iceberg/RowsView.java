package io.lodestar.history.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.FileLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;

/**
 * The Iceberg view of a table's rows as of an offset in each bucket: the rows of one base and of
 * the later changes that no later change names as its previous offset. A view of versions keeps the
 * replaced rows too, each with the interval in which it was current. The SQL is generated anew for
 * each request. It pins both tables to one commit by the names {@code TABLE@SEQUENCE@UUID}, because
 * Spark cannot resolve an unqualified name with {@code VERSION AS OF} in a view.
 */
public final class RowsView {
  /**
   * Only the catalog of lodestar-spark resolves this function, to true. Iceberg's own would ignore
   * a reader's time travel options. The name is the only part of the error that the view chooses.
   */
  private static final String JAR_FUNCTION =
      "default.`this view needs the jar lodestar-spark and the catalog class io.lodestar.spark.LodestarCatalog`";

  /** The end of the base from which a bucket is replayed; zeros if there is none. */
  private record Start(long offset, long timestamp) {}

  private final RangeIndex index;
  private final TableKind baseKind;
  private final List<Start> starts;
  private final long[] endOffsets;
  private final long maxTimestamp;

  /** Present in a view of versions. */
  private final OptionalLong validFromTimestamp;

  private final int[] buckets;

  private RowsView(
      RangeIndex index,
      TableKind baseKind,
      List<Start> starts,
      long[] endOffsets,
      long maxTimestamp,
      OptionalLong validFromTimestamp) {
    this(
        index,
        baseKind,
        starts,
        endOffsets,
        maxTimestamp,
        validFromTimestamp,
        IntStream.range(0, endOffsets.length).toArray());
  }

  private RowsView(
      RangeIndex index,
      TableKind baseKind,
      List<Start> starts,
      long[] endOffsets,
      long maxTimestamp,
      OptionalLong validFromTimestamp,
      int[] buckets) {
    this.validFromTimestamp = validFromTimestamp;
    this.buckets = buckets;
    this.index = index;
    this.baseKind = baseKind;
    this.starts = starts;
    this.endOffsets = endOffsets;
    this.maxTimestamp = maxTimestamp;
  }

  /** Returns the view as of the tiered offsets. Does no I/O. */
  public static RowsView ofTieredRows(RangeIndex index) {
    Frontier tiered = index.getHead().tiered();
    return new RowsView(
        index,
        TableKind.SNAPSHOT,
        index.getHead().baseSummaries().stream()
            .map(base -> new Start(base.endOffset(), base.timestamp()))
            .toList(),
        tiered.offsets(),
        Longs.max(tiered.timestamps()),
        OptionalLong.empty());
  }

  /**
   * Returns the view of the changes below {@code endOffsets}, none of which is after {@code
   * maxTimestamp}. Blocks.
   *
   * @throws IllegalArgumentException if some of those changes are not tiered, or an offset has
   *     expired
   */
  public static RowsView ofOlderRows(RangeIndex index, long[] endOffsets, long maxTimestamp) {
    checkTiered(index, endOffsets, maxTimestamp);
    return new RowsView(
        index,
        TableKind.BASES,
        findStarts(index, endOffsets, maxTimestamp),
        endOffsets,
        maxTimestamp,
        OptionalLong.empty());
  }

  /**
   * Returns the view of the versions that were current at some time from {@code minTimestamp} to
   * {@code maxTimestamp}. The offsets are the ends of the changes up to those times. Blocks, and
   * throws like {@link #ofOlderRows}.
   */
  public static RowsView ofVersions(
      RangeIndex index,
      long[] startOffsets,
      long minTimestamp,
      long[] endOffsets,
      long maxTimestamp) {
    checkArgument(
        minTimestamp <= maxTimestamp,
        "the start %s is after the end %s",
        Timestamps.toInstant(minTimestamp),
        Timestamps.toInstant(maxTimestamp));
    checkTiered(index, endOffsets, maxTimestamp);
    index
        .getHead()
        .tiered()
        .uniteUnreliableTimes()
        .findOverlap(minTimestamp, maxTimestamp)
        .ifPresent(
            range -> {
              throw new IllegalArgumentException(
                  "the versions would have wrong intervals: " + range.describeCause("the table"));
            });
    return new RowsView(
        index,
        TableKind.BASES,
        findStarts(index, startOffsets, minTimestamp),
        endOffsets,
        maxTimestamp,
        OptionalLong.of(minTimestamp));
  }

  /** Returns the view of only {@code newBuckets}, which are distinct. */
  public RowsView selectBuckets(int[] newBuckets) {
    return new RowsView(
        index, baseKind, starts, endOffsets, maxTimestamp, validFromTimestamp, newBuckets);
  }

  private static void checkTiered(RangeIndex index, long[] endOffsets, long maxTimestamp) {
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      checkArgument(
          endOffsets[bucket] <= index.getHead().tiered().offsets()[bucket],
          "the changes of bucket %s up to %s are not tiered yet; repeat the query later",
          bucket,
          Timestamps.toInstant(maxTimestamp));
    }
  }

  private static List<Start> findStarts(RangeIndex index, long[] endOffsets, long maxTimestamp) {
    List<Start> starts = new ArrayList<>();
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      checkArgument(
          endOffsets[bucket] >= index.getHead().earliestOffsets()[bucket],
          "retention has removed the history of bucket %s at %s",
          bucket,
          Timestamps.toInstant(maxTimestamp));
      starts.add(findStart(index, bucket, endOffsets[bucket]));
    }
    return starts;
  }

  private static Start findStart(RangeIndex index, int bucket, long endOffset) {
    BaseSummary newest = index.getHead().baseSummaries().get(bucket);
    if (newest.endOffset() <= endOffset) {
      return new Start(newest.endOffset(), newest.timestamp());
    }
    Base base = index.findBase(bucket, endOffset);
    return base == null ? new Start(0, 0) : new Start(base.endOffset(), base.timestamp());
  }

  /** Returns the view metadata. Its properties describe the query for engines without Spark SQL. */
  public ObjectNode createMetadata(TableInfo table, String namespace, long nowMillis) {
    TableStore store = index.getStore();
    ObjectNode metadata = JsonNodeFactory.instance.objectNode();
    metadata.put("view-uuid", IcebergTables.deriveUuid(table, ""));
    metadata.put("format-version", 1);
    metadata.put("location", store.getBlobStore().getLocation(store.getDirectory()));
    metadata.put("current-version-id", 1);
    metadata.putArray("schemas").add(IcebergTables.parseJson(createSchema(table.schema())));
    ObjectNode version = metadata.putArray("versions").addObject();
    version.put("version-id", 1).put("timestamp-ms", nowMillis).put("schema-id", 0);
    version.putObject("summary").put("engine-name", "lodestar");
    version.putArray("default-namespace").add(namespace);
    version
        .putArray("representations")
        .addObject()
        .put("type", "sql")
        .put("dialect", "spark")
        .put("sql", "SELECT * FROM (%s) WHERE %s()".formatted(createSql(table), JAR_FUNCTION));
    metadata
        .putArray("version-log")
        .addObject()
        .put("version-id", 1)
        .put("timestamp-ms", nowMillis);
    ObjectNode properties = metadata.putObject("properties");
    properties
        .put("lodestar.table-uuid", table.uuid().toString())
        .put("lodestar.base-table", getPinnedName(table, baseKind))
        .put("lodestar.changelog-table", getPinnedName(table, TableKind.CHANGELOG))
        .put("lodestar.base-offsets", Longs.join(",", getBaseOffsets()))
        .put(IcebergTables.END_OFFSETS_PROPERTY, Longs.join(",", endOffsets));
    findMinTimestamp()
        .ifPresent(
            minTimestamp ->
                properties
                    .put("lodestar.min-timestamp", formatTime(minTimestamp))
                    .put("lodestar.max-timestamp", formatTime(maxTimestamp)));
    validFromTimestamp.ifPresent(
        validFrom ->
            properties
                .put("lodestar.valid-from", formatTime(validFrom))
                .put("lodestar.valid-to", formatTime(maxTimestamp + 1)));
    if (buckets.length < endOffsets.length) {
      properties.put("lodestar.buckets", Ints.join(",", buckets));
    }
    return metadata;
  }

  /** Table and column names are identifiers ({@link Column#checkName}), so quoting is enough. */
  private String createSql(TableInfo table) {
    String columns =
        table.schema().getColumns().stream()
            .map(column -> "`" + column.name() + "`")
            .collect(Collectors.joining(", "));
    String changes = formatTable(table, TableKind.CHANGELOG, formatChangesCondition());
    String versions =
        """
        SELECT _bucket, _offset, _timestamp, %1$s FROM %2$s
        UNION ALL
        SELECT _bucket, _offset, _timestamp, %1$s FROM %3$s AND _op <> 'delete'
        """
            .formatted(columns, formatTable(table, baseKind, formatBaseCondition()), changes);
    String join =
        """
        JOIN (
          SELECT _bucket, _previous_offset, _timestamp FROM %s AND _previous_offset IS NOT NULL
        ) superseded
        ON versions._bucket = superseded._bucket AND versions._offset = superseded._previous_offset
        """
            .formatted(changes);
    if (validFromTimestamp.isEmpty()) {
      return "SELECT %s FROM (%s) versions LEFT ANTI %s".formatted(columns, versions, join);
    }
    // Of the changes of one key that share a timestamp, all but the last get an empty interval.
    return """
        SELECT * FROM (
          SELECT %s,
            greatest(versions._timestamp, TIMESTAMP '%s') AS _valid_from,
            coalesce(superseded._timestamp, TIMESTAMP '%s') AS _valid_to
          FROM (%s) versions LEFT %s
        ) WHERE _valid_from < _valid_to
        """
        .formatted(
            columns,
            formatTime(validFromTimestamp.getAsLong()),
            formatTime(maxTimestamp + 1),
            versions,
            join);
  }

  private String formatTable(TableInfo table, TableKind kind, String condition) {
    String bucketCondition =
        buckets.length < endOffsets.length
            ? " AND _bucket IN (" + Ints.join(",", buckets) + ")"
            : "";
    return "`%s` WHERE %s%s".formatted(getPinnedName(table, kind), condition, bucketCondition);
  }

  private String getPinnedName(TableInfo table, TableKind kind) {
    return table.name() + kind.getSuffix() + "@" + index.getHead().sequence() + "@" + table.uuid();
  }

  /** The array selects one base for each bucket. The list only prunes partitions. */
  private String formatBaseCondition() {
    return baseKind == TableKind.SNAPSHOT
        ? "true"
        : "_base_offset IN (%sL) AND _base_offset = %s"
            .formatted(Longs.join("L,", getBaseOffsets()), formatBucketOffset(getBaseOffsets()));
  }

  /** The offsets select the changes. The timestamps only prune files. */
  private String formatChangesCondition() {
    OptionalLong minTimestamp = findMinTimestamp();
    if (minTimestamp.isEmpty()) {
      return "false";
    }
    return "_timestamp >= TIMESTAMP '%s' AND _timestamp <= TIMESTAMP '%s' AND _offset >= %s AND _offset < %s"
        .formatted(
            formatTime(minTimestamp.getAsLong()),
            formatTime(maxTimestamp),
            formatBucketOffset(getBaseOffsets()),
            formatBucketOffset(endOffsets));
  }

  /** Returns a lower bound of the timestamps of the changes to replay, if there are any. */
  private OptionalLong findMinTimestamp() {
    return IntStream.of(buckets)
        .filter(bucket -> endOffsets[bucket] > starts.get(bucket).offset())
        .mapToLong(bucket -> starts.get(bucket).timestamp())
        .min();
  }

  private static String formatTime(long timestamp) {
    return Timestamps.toInstant(timestamp).toString();
  }

  private long[] getBaseOffsets() {
    return starts.stream().mapToLong(Start::offset).toArray();
  }

  private static String formatBucketOffset(long[] offsets) {
    return "element_at(array(" + Longs.join("L,", offsets) + "L), _bucket + 1)";
  }

  private String createSchema(Schema schema) {
    List<Types.NestedField> fields = new ArrayList<>();
    // The ids of a nested column's parts are above those of all columns.
    for (Types.NestedField field : TableKind.convertFields(FileLayout.getBaseFields(schema))) {
      if (schema.hasColumn(field.name())) {
        fields.add(Types.NestedField.optional(fields.size() + 1, field.name(), field.type()));
      }
    }
    if (validFromTimestamp.isPresent()) {
      for (String name : List.of("_valid_from", "_valid_to")) {
        fields.add(
            Types.NestedField.optional(fields.size() + 1, name, Types.TimestampType.withZone()));
      }
    }
    return SchemaParser.toJson(new org.apache.iceberg.Schema(fields));
  }
}
