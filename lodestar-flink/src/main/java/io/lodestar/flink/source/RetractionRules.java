package io.lodestar.flink.source;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import java.io.Serializable;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.UpdatableRowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * The retractions that would make the job's result wrong. The enumerator sends this to each reader.
 * A row is unseen if its last change precedes the source's start.
 *
 * @param omitsUnseen whether an operator counts rows, and so must get no retraction of an unseen
 *     one
 * @param needsUnseen whether a sink gets those retractions, which delete what an earlier job wrote
 * @param insertsUnseen whether a full join is among the receivers of those retractions. It counts
 *     the rows of both inputs, so an insert of the unseen row precedes its retraction.
 * @param metadataConsumers by the kind of retraction, an operator that its metadata would mislead
 * @param groupingFields the fields that an update must not change
 * @param leastMetadata by the field, the metadata that has its least value in an update's
 *     retraction
 * @param randomFilter the name of an operator that drops retractions at random
 */
record RetractionRules(
    String tableName,
    boolean omitsUnseen,
    boolean needsUnseen,
    boolean insertsUnseen,
    ImmutableMap<RowKind, String> metadataConsumers,
    ImmutableList<GroupingField> groupingFields,
    ImmutableMap<Integer, MetadataColumn> leastMetadata,
    @Nullable String randomFilter)
    implements SourceEvent {
  static final RetractionRules NONE =
      new RetractionRules(
          "", false, false, false, ImmutableMap.of(), ImmutableList.of(), ImmutableMap.of(), null);

  /** A field that can move a row out of a group whose maximum of the metadata a consumer keeps. */
  record GroupingField(int index, LogicalType type, String consumer) implements Serializable {
    boolean isChanged(RowData before, RowData after) {
      RowData.FieldGetter getter = RowData.createFieldGetter(type, index);
      return !Objects.deepEquals(getter.getFieldOrNull(before), getter.getFieldOrNull(after));
    }
  }

  static RetractionRules analyzeJob(
      JobOperator source,
      TableBinding binding,
      ImmutableMap<Integer, MetadataColumn> differingMetadata) {
    Set<JobOperator> receivers = new HashSet<>();
    addReceiversOfUnseen(source, receivers);
    List<JobOperator.Output> edges =
        receivers.stream().flatMap(operator -> operator.getOutputs().stream()).toList();
    var consumers = new MetadataConsumers(source, differingMetadata::containsKey);
    return new RetractionRules(
        binding.tableName(),
        edges.stream().anyMatch(RetractionRules::rejectsUnseen),
        receivers.stream().anyMatch(operator -> operator.getOutputs().isEmpty()),
        edges.stream().anyMatch(RetractionRules::isFullJoin),
        consumers.getConsumers(),
        consumers.getGroupingFields().entrySet().stream()
            // The bucket is metadata that no update changes.
            .filter(field -> field.getKey() < binding.rowType().getFieldCount())
            .map(
                field ->
                    new GroupingField(
                        field.getKey(),
                        binding.rowType().getTypeAt(field.getKey()),
                        field.getValue()))
            .collect(ImmutableList.toImmutableList()),
        consumers.needsLeastMetadata() ? differingMetadata : ImmutableMap.of(),
        RandomFilters.findFilter(source).orElse(null));
  }

  /** Returns whether to emit a retraction. Throws if neither choice gives the right result. */
  boolean admitRetraction(RowKind kind, boolean isUnseen) {
    if (isUnseen && omitsUnseen) {
      if (needsUnseen) {
        throw new InvalidJobStateException(
            ("a row of table '%s' has changed that precedes the source's start. One part of the job must retract it, but an"
                    + " aggregate, Top-N or outer join has never counted it; run them as separate jobs, or with 'scan.startup.mode' = 'snapshot'")
                .formatted(tableName),
            null);
      }
      return false;
    }
    if (metadataConsumers.containsKey(kind)) {
      throw createMetadataFailure(metadataConsumers.get(kind));
    }
    if (randomFilter != null) {
      throw new InvalidJobStateException(
          ("a row of table '%s' was updated or deleted, and operator %s cannot retract it, because its filter depends on a"
                  + " random number; filter by a hash of the key instead, such as MOD(HASH_CODE(CAST(id AS STRING)), 10) = 0")
              .formatted(tableName, randomFilter),
          null);
    }
    return true;
  }

  void checkUpdate(RowData before, RowData after) {
    for (GroupingField field : groupingFields) {
      if (field.isChanged(before, after)) {
        throw createMetadataFailure(field.consumer());
      }
    }
  }

  /** Returns the retraction to emit for an update. */
  RowData lowerMetadata(RowData before) {
    if (leastMetadata.isEmpty()) {
      return before;
    }
    var row = new UpdatableRowData(before, before.getArity());
    leastMetadata.forEach((field, column) -> row.setField(field, column.getValue(0, -1, 0)));
    return row;
  }

  private InvalidJobStateException createMetadataFailure(String consumer) {
    return new InvalidJobStateException(
        ("a row of table '%s' was updated or deleted, and operator %s cannot retract it, because it depends on the metadata"
                + " 'offset' or 'timestamp', in which a retraction differs from its row; use a column of the table instead")
            .formatted(tableName, consumer),
        null);
  }

  private static boolean rejectsUnseen(JobOperator.Output output) {
    return countsRows(output) && !isFullJoin(output);
  }

  private static boolean isFullJoin(JobOperator.Output output) {
    OperatorDescription consumer = output.consumer().getDescription();
    return consumer.kind().equals("Join")
        && consumer.getAttribute("joinType").equals("FullOuterJoin");
  }

  private static void addReceiversOfUnseen(JobOperator operator, Set<JobOperator> receivers) {
    if (receivers.add(operator)) {
      operator.getOutputs().stream()
          .filter(output -> !rejectsUnseen(output))
          .forEach(output -> addReceiversOfUnseen(output.consumer(), receivers));
    }
  }

  /** A join counts the matches of each row that it can emit without one. */
  static boolean countsRows(JobOperator.Output output) {
    OperatorDescription consumer = output.consumer().getDescription();
    if (!consumer.kind().equals("Join")) {
      return consumer.kind().endsWith("Aggregate")
          || MetadataConsumers.RANKING_KINDS.contains(consumer.kind());
    }
    return switch (consumer.getAttribute("joinType")) {
      case "InnerJoin" -> false;
      case "FullOuterJoin" -> true;
      case "RightOuterJoin" -> !output.isRightInput();
      default -> output.isRightInput();
    };
  }
}
