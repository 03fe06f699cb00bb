package io.lodestar.flink.sink;

import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.source.LodestarSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.utils.LogicalTypeCasts;

/**
 * The field of a source that an operator's column copies.
 *
 * @param joinPath the index of the input at each join, which separates the rows of a self-join
 * @param name a column of the table, unless {@code isChangeMetadata}
 * @param isChangeMetadata whether it is the offset or timestamp
 */
record ColumnOrigin(PlannedTable table, String joinPath, String name, boolean isChangeMetadata) {
  private static final Pattern CAST = Pattern.compile("CAST\\((.+) AS ([\\w(), \"-]*)\\)");
  private static final Pattern ORDERED_TYPE = Pattern.compile("INTEGER|BIGINT|DECIMAL|TIMESTAMP");

  static Optional<ColumnOrigin> findOrigin(Transformation<?> node, int field) {
    List<String> names = UpstreamGraph.getColumnNames(node);
    if (field < 0 || field >= names.size()) {
      return Optional.empty();
    }
    if (node instanceof SourceTransformation<?, ?, ?> source
        && source.getSource() instanceof LodestarSource lodestar) {
      return Optional.of(
          new ColumnOrigin(
              lodestar.getTable(), "", names.get(field), lodestar.differsInRetraction(field)));
    }
    var description = OperatorDescription.parse(String.valueOf(node.getDescription()));
    List<Transformation<?>> inputs = node.getInputs();
    if (description.kind().equals("Calc") && description.getExpressions().size() == names.size()) {
      String expression = description.getExpressions().get(field);
      List<String> castTypes = new ArrayList<>();
      for (Matcher cast = CAST.matcher(expression); cast.matches(); cast.reset(expression)) {
        expression = cast.group(1);
        castTypes.add(cast.group(2));
      }
      int inputField = UpstreamGraph.getColumnNames(inputs.get(0)).indexOf(expression);
      return findOrigin(inputs.get(0), inputField)
          .filter(
              origin ->
                  origin.isChangeMetadata
                      ? castTypes.stream().allMatch(type -> ORDERED_TYPE.matcher(type).lookingAt())
                      : castTypes.isEmpty()
                          || (castTypes.size() == 1
                              && keepsKeysDistinct(
                                  getFieldType(inputs.get(0), inputField),
                                  getFieldType(node, field))));
    }
    if (description.kind().equals("Join")) {
      int leftCount = UpstreamGraph.getColumnNames(inputs.get(0)).size();
      int side = field < leftCount ? 0 : 1;
      return findOrigin(inputs.get(side), field - side * leftCount)
          .map(
              origin ->
                  new ColumnOrigin(
                      origin.table, origin.joinPath + side, origin.name, origin.isChangeMetadata));
    }
    if (description.kind().equals("LookupJoin") || UpstreamGraph.keepsColumns(node)) {
      List<Optional<ColumnOrigin>> origins =
          inputs.stream().map(input -> findOrigin(input, field)).distinct().toList();
      return origins.size() == 1 ? origins.get(0) : Optional.empty();
    }
    return Optional.empty();
  }

  /**
   * Returns whether all rows with equal {@code fields} come from one source row, without a join.
   */
  static boolean identifiesSourceRow(Transformation<?> node, int[] fields) {
    List<ColumnOrigin> origins =
        Arrays.stream(fields)
            .mapToObj(field -> findOrigin(node, field))
            .flatMap(Optional::stream)
            .toList();
    return origins.stream()
        .anyMatch(
            origin -> origin.joinPath.isEmpty() && origins.containsAll(origin.listKeyColumns()));
  }

  /** If one column of a sink needs a cast, the planner also casts the others to their own types. */
  private static boolean keepsKeysDistinct(LogicalType source, LogicalType target) {
    return (source.is(LogicalTypeFamily.INTEGER_NUMERIC)
            && target.is(LogicalTypeFamily.INTEGER_NUMERIC)
            && LogicalTypeCasts.supportsImplicitCast(source.copy(true), target.copy(true)))
        || LogicalTypeCasts.supportsAvoidingCast(source.copy(true), target.copy(true));
  }

  private static LogicalType getFieldType(Transformation<?> node, int field) {
    return ((InternalTypeInfo<?>) node.getOutputType()).toRowType().getTypeAt(field);
  }

  /** Returns the origins of the primary key of the same source row. */
  List<ColumnOrigin> listKeyColumns() {
    return table.primaryKey().stream()
        .map(column -> new ColumnOrigin(table, joinPath, column, false))
        .toList();
  }
}
