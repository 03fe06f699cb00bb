package io.lodestar.flink.sink;

import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.source.LodestarSource;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;

/**
 * The field of a source that an operator's column copies.
 *
 * @param joinPath the index of the input at each join, which separates the rows of a self-join
 * @param name a column of the table, unless {@code isChangeMetadata}
 * @param isChangeMetadata whether it is the offset or timestamp
 */
record ColumnOrigin(PlannedTable table, String joinPath, String name, boolean isChangeMetadata) {
  private static final Pattern ORDERED_CAST =
      Pattern.compile("CAST\\((\\w+) AS (INTEGER|BIGINT|DECIMAL|TIMESTAMP)[\\w(), ]*\\)");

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
      Matcher cast = ORDERED_CAST.matcher(expression);
      boolean isCast = cast.matches();
      List<String> inputNames = UpstreamGraph.getColumnNames(inputs.get(0));
      // A cast can make different keys equal.
      return findOrigin(inputs.get(0), inputNames.indexOf(isCast ? cast.group(1) : expression))
          .filter(origin -> origin.isChangeMetadata || !isCast);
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
    if (description.kind().equals("LookupJoin") || UpstreamGraph.forwardsRows(node)) {
      List<Optional<ColumnOrigin>> origins =
          inputs.stream().map(input -> findOrigin(input, field)).distinct().toList();
      return origins.size() == 1 ? origins.get(0) : Optional.empty();
    }
    return Optional.empty();
  }

  /** Returns the origins of the primary key of the same source row. */
  List<ColumnOrigin> listKeyColumns() {
    return table.primaryKey().stream()
        .map(column -> new ColumnOrigin(table, joinPath, column, false))
        .toList();
  }
}
