package io.lodestar.modeltest.sql;

import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.TableModel;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** {@code lodestar sql}, in DuckDB's dialect. */
public record SqlCommandEngine(RandomTable table, Random random) implements SqlEngine {
  /** Queries the current rows, or those as of a time. */
  public static void checkRows(RandomTable table, Random random) {
    var engine = new SqlCommandEngine(table, random);
    TableModel model = table.model();
    Instant time = random.nextBoolean() ? QueryGenerator.drawTime(random, model) : null;
    engine.checkRandomQuery(
        time == null ? engine.quoteName(table.name()) : engine.formatCall("_as_of", time),
        Relation.ofRows(
            model, time == null ? model.getEndOffsets() : model.findOffsetsAfter(time)));
  }

  /** Queries all changes, or those since a time. */
  public static void checkChangelog(RandomTable table, Random random) {
    var engine = new SqlCommandEngine(table, random);
    TableModel model = table.model();
    Instant time = random.nextBoolean() ? QueryGenerator.drawTime(random, model) : null;
    engine.checkRandomQuery(
        time == null
            ? engine.quoteName(table.name() + "_changelog")
            : engine.formatCall("_changelog_since", time),
        Relation.ofChangelog(
            model,
            time == null ? model.getEarliestOffsets() : model.findOffsetsAt(time),
            model.getEndOffsets()));
  }

  @Override
  public String getIdentifierQuote() {
    return "\"";
  }

  @Override
  public String formatLiteral(ModelColumn column, Object value) {
    return switch (value) {
      case String text -> "(" + TextFormat.quoteValue(text).replace("\0", "' || chr(0) || '") + ")";
      case ByteString bytes -> "from_hex('" + bytes.hex() + "')";
      case LocalDate date ->
          "CAST(" + formatTemporal(date.toEpochDay(), Integer.MAX_VALUE, "make_date") + " AS DATE)";
      case Instant time ->
          "CAST("
              + formatTemporal(ModelValues.toEpochMicros(time), Long.MAX_VALUE, "make_timestamptz")
              + " AS TIMESTAMPTZ)";
      default -> "CAST(" + TextFormat.quoteValue(value) + " AS " + column.formatType() + ")";
    };
  }

  @Override
  public List<Map<String, Object>> runQuery(String query, List<ModelColumn> resultColumns) {
    return JsonFormat.parseRows(table.runCommand(random, List.of("sql", query)), resultColumns);
  }

  private void checkRandomQuery(String source, Relation relation) {
    RelationChecks.checkQuery(
        this,
        random,
        source,
        relation,
        QueryGenerator.drawKeySelection(
            random, relation, table.model().getSchema().getBucketKey()));
  }

  /** DuckDB names {@code maxValue} and its negation infinities. */
  private static String formatTemporal(long value, long maxValue, String constructor) {
    return value == maxValue
        ? "'infinity'"
        : value == -maxValue ? "'-infinity'" : constructor + "(" + value + ")";
  }

  private String formatCall(String suffix, Instant time) {
    return quoteName(table.name() + suffix) + "('" + TextFormat.formatTime(random, time) + "')";
  }
}
