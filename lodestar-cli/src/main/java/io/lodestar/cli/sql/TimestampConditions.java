package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.parquet.FileLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Finds the constants that an optimized plan compares with the timestamps of a changelog. */
final class TimestampConditions {
  private TimestampConditions() {}

  /** Passes the table's name and the time in microseconds of each to {@code visitor}. */
  static void visitComparedTimes(JsonNode node, ObjLongConsumer<String> visitor) {
    JsonNode scan = node.at("/children/0");
    if (node.path("type").asText().equals("LOGICAL_FILTER")
        && scan.path("name").asText().equals(SqlCatalog.CHANGES_FUNCTION)) {
      visitComparisons(node.path("expressions"), scan, visitor);
    }
    node.forEach(child -> visitComparedTimes(child, visitor));
  }

  private static void visitComparisons(
      JsonNode expression, JsonNode scan, ObjLongConsumer<String> visitor) {
    if (expression.path("type").asText().startsWith("COMPARE_")) {
      List<JsonNode> operands = new ArrayList<>();
      expression.forEach(operands::add);
      expression.path("children").forEach(operands::add);
      if (operands.stream()
          .anyMatch(
              operand ->
                  PlanExpressions.findColumnName(scan, operand)
                      .equals(FileLayout.TIMESTAMP.name()))) {
        operands.stream()
            .filter(operand -> operand.path("type").asText().equals("VALUE_CONSTANT"))
            .map(operand -> operand.at("/value/value"))
            .filter(JsonNode::isIntegralNumber)
            .forEach(
                micros -> visitor.accept(scan.at("/parameters/0/value").asText(), micros.asLong()));
      }
    }
    expression.forEach(child -> visitComparisons(child, scan, visitor));
  }
}
