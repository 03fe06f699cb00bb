package io.lodestar.flink.random;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.TypeMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates a query over the views {@code a} and {@code b}. */
final class QueryGenerator {
  /**
   * A query whose result is unique in {@code key}.
   *
   * @param isShuffled whether it has a regular join, an aggregate or a union
   */
  record Query(List<String> branches, List<String> key, boolean isShuffled) {
    String streamingSql() {
      return String.join(" UNION ALL ", branches);
    }

    /** Has a regular join where {@link #streamingSql} has a lookup join, and no windows. */
    String batchSql() {
      return streamingSql().replace(LOOKUP_CLAUSE, "").replace(WINDOW_CLAUSE, "");
    }

    boolean hasLookupJoin() {
      return streamingSql().contains(LOOKUP_CLAUSE);
    }

    /** Removes a feature that justifies {@code refusal}. Returns no query if it has none. */
    Optional<Query> removeRefusedFeature(String refusal, boolean hasConflictClause) {
      List<Query> candidates = new ArrayList<>();
      if (refusal.contains("differs between a row and its retraction")) {
        candidates.add(replaceAll("change_offset / 2 >= \\d+", "TRUE", isShuffled));
        if (isShuffled || hasConflictClause) {
          candidates.add(replaceAll("change_offset AS", "CAST(0 AS BIGINT) AS", isShuffled));
        }
        candidates.add(replaceAll(LOOKUP_CLAUSE, "", true));
      } else if (refusal.contains("Flink repeats") && refusal.contains("lookup")) {
        candidates.add(replaceAll(LOOKUP_CLAUSE, "", true));
      }
      return candidates.stream().filter(query -> !query.branches.equals(branches)).findFirst();
    }

    private Query replaceAll(String regex, String replacement, boolean hasShuffle) {
      return new Query(
          branches.stream().map(sql -> sql.replaceAll(regex, replacement)).toList(),
          key,
          hasShuffle);
    }
  }

  private static final String LOOKUP_CLAUSE = " FOR SYSTEM_TIME AS OF a.now";

  private static final String WINDOW_CLAUSE = ", TUMBLE(event_time, INTERVAL '5' SECOND)";

  private final RandomData data;
  private final Set<Variant> variants;
  private final Schema left;
  private final Schema right;
  private final List<Column> inputColumns;

  /** Columns that are unique and not null in the input of the select list, or empty. */
  private final List<Column> inputKey;

  /** {@code left} must have a column of each type in the primary key of {@code right}. */
  QueryGenerator(RandomData data, Schema left, Schema right, Set<Variant> variants) {
    this.variants = variants;
    this.data = data;
    this.left = left;
    this.right = right;
    inputColumns = new ArrayList<>(left.getColumns());
    inputKey = new ArrayList<>(getKeyColumns(left));
    if (variants.contains(Variant.COMPUTED_COLUMN)) {
      inputColumns.add(new Column("computed", left.getColumn(0).type(), true));
    }
  }

  /** Returns the expression of the left table's column {@code computed}. */
  static String drawComputedColumn(RandomData data, Schema left) {
    String predicate =
        new QueryGenerator(data, left, left, Set.of()).drawPredicate(left.getColumns());
    return "CASE WHEN %s THEN %s END".formatted(predicate, left.getColumn(0).name());
  }

  static List<Column> getKeyColumns(Schema schema) {
    return schema.getPrimaryKey().stream()
        .map(name -> schema.getColumn(schema.getColumnIndex(name)))
        .toList();
  }

  Query generateQuery() {
    boolean hasWindows = variants.contains(Variant.WINDOWS);
    boolean hasJoin = !hasWindows && data.drawChance(0.7);
    boolean isLookup = data.drawChance(0.5);
    String from = "a" + (hasJoin ? drawJoin(isLookup) : "");
    List<String> filters =
        new ArrayList<>(List.of(data.drawChance(0.4) ? drawPredicate(inputColumns) : "TRUE"));
    boolean isAggregate = hasWindows || inputKey.isEmpty() || data.drawChance(0.35);
    List<String> key =
        (isAggregate ? data.drawElements(inputColumns, data.drawCount(1, 2)) : inputKey)
            .stream().map(Column::name).toList();
    List<String> expressions = new ArrayList<>(key);
    if (hasWindows) {
      expressions.add("event_second / 5");
      filters.add("event_second < " + ModelTable.FINAL_SECOND);
    }
    List<String> keyExpressions = List.copyOf(expressions);
    if (variants.contains(Variant.METADATA_COLUMNS) && !isAggregate) {
      expressions.add(ModelTable.OFFSET.name());
      filters.add("change_offset / 2 >= " + data.drawCount(0, 20));
    }
    for (Column column : data.drawElements(inputColumns, data.drawCount(0, 4))) {
      expressions.add(isAggregate ? drawAggregate(column) : drawScalar(column));
    }
    String grouping = "";
    if (isAggregate) {
      key.forEach(column -> filters.add(column + " IS NOT NULL"));
      grouping =
          " GROUP BY "
              + String.join(", ", keyExpressions)
              + (hasWindows ? WINDOW_CLAUSE : "")
              + data.drawElement(
                  List.of("", "", " HAVING COUNT(*) > 1", " HAVING MOD(COUNT(*), 2) = 1"));
    }
    String selectList =
        data
            .drawElements(
                IntStream.range(0, expressions.size()).boxed().toList(), expressions.size())
            .stream()
            .map(index -> expressions.get(index) + " AS c" + index)
            .collect(Collectors.joining(", "));
    String sql = " FROM %s WHERE %s%s".formatted(from, String.join(" AND ", filters), grouping);
    List<String> sinkKey =
        data.drawElements(
            IntStream.range(0, keyExpressions.size()).mapToObj(index -> "c" + index).toList(),
            keyExpressions.size());
    if (!variants.contains(Variant.UNION)) {
      return new Query(
          List.of("SELECT " + selectList + sql), sinkKey, isAggregate || (hasJoin && !isLookup));
    }
    String predicate = isAggregate ? "MOD(COUNT(*), 4) < 2" : drawPredicate(inputColumns);
    String conjunction = isAggregate && !grouping.contains("HAVING") ? " HAVING " : " AND ";
    // Without this column, a row that moves can keep all of its values.
    String branchColumn = data.drawChance(0.5) ? ", %d AS branch" : "";
    return new Query(
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    "SELECT "
                        + selectList
                        + branchColumn.formatted(index)
                        + sql
                        + conjunction
                        + "("
                        + predicate
                        + (index == 0 ? ") IS TRUE" : ") IS NOT TRUE"))
            .toList(),
        sinkKey,
        true);
  }

  private String drawJoin(boolean isLookup) {
    List<Column> rightKey = getKeyColumns(right);
    int equalityCount =
        data.drawCount(isLookup ? right.getBucketKeyColumnCount() : 1, rightKey.size());
    List<String> conditions = new ArrayList<>();
    for (Column column : rightKey.subList(0, equalityCount)) {
      List<Column> candidates =
          left.getColumns().stream().filter(other -> other.type().equals(column.type())).toList();
      conditions.add(column.name() + " = " + data.drawElement(candidates).name());
    }
    inputColumns.addAll(right.getColumns());
    if (data.drawChance(0.3)) {
      conditions.add(
          "(%s OR %s)"
              .formatted(drawPredicate(left.getColumns()), drawPredicate(right.getColumns())));
    }
    String type = data.drawElement(List.of("INNER", "INNER", "LEFT", isLookup ? "INNER" : "FULL"));
    boolean matchesManyRows = equalityCount < rightKey.size();
    if (type.equals("FULL") || (type.equals("LEFT") && matchesManyRows)) {
      inputKey.clear();
    } else if (matchesManyRows) {
      inputKey.addAll(rightKey);
    }
    return " %s JOIN b%s ON %s"
        .formatted(type, isLookup ? LOOKUP_CLAUSE : "", String.join(" AND ", conditions));
  }

  private String drawPredicate(List<Column> columns) {
    Column column = data.drawElement(columns);
    if (column.type().equals(DataType.BYTES) || (column.nullable() && data.drawChance(0.3))) {
      return column.name()
          + (column.nullable() && data.drawChance(0.3) ? " IS NULL" : " IS NOT NULL");
    }
    return column.name()
        + data.drawElement(List.of(" = ", " <> ", " <= ", " >= "))
        + drawLiteral(column);
  }

  private String drawLiteral(Column column) {
    String text = data.drawText(column.type());
    return "CAST('%s' AS %s)"
        .formatted(
            column.type().equals(DataType.TIMESTAMP)
                ? text.replace('T', ' ').replace("Z", "")
                : text,
            TypeMapping.toFlinkType(column).nullable());
  }

  private String drawScalar(Column column) {
    return switch (data.drawCount(0, 5)) {
      case 0 -> "CASE WHEN %s THEN %s END".formatted(drawPredicate(inputColumns), column.name());
      case 1 -> column.type().isNumeric() ? column.name() + " + 1" : column.name() + " IS NULL";
      default -> column.name();
    };
  }

  private String drawAggregate(Column column) {
    List<String> functions = new ArrayList<>(List.of("COUNT(*)", "COUNT(%s)"));
    if (!column.type().equals(DataType.BYTES)) {
      functions.addAll(List.of("COUNT(DISTINCT %s)", "MIN(%s)", "MAX(%s)"));
    }
    if (column.type().isNumeric()) {
      functions.addAll(List.of("SUM(%s)", "SUM(%s)", "SUM(%s)"));
    }
    return data.drawElement(functions).formatted(column.name());
  }
}
