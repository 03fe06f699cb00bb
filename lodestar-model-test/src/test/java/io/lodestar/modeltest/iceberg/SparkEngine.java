package io.lodestar.modeltest.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.sql.RelationChecks;
import io.lodestar.modeltest.sql.SqlEngine;
import io.lodestar.testkit.process.IcebergTools;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/** Queries the Iceberg tables and the view of the current rows with Spark SQL. */
public final class SparkEngine implements SqlEngine, Closeable {
  private final CatalogClient catalog;
  private final PythonProcess process;

  public SparkEngine(ModelCluster cluster, CatalogClient catalog) throws IOException {
    this.catalog = catalog;
    process =
        new PythonProcess(
            cluster.getDirectory(),
            List.of(cluster.getCatalogUri(), IcebergTools.SPARK_CLASS_PATH));
  }

  public void checkRelations(RandomTable table, Random random) {
    catalog
        .awaitRelationsAndViews(table, random)
        .forEach(
            relation ->
                RelationChecks.checkRandomQuery(
                    this,
                    random,
                    "lodestar.default." + quoteName(relation.name()),
                    relation.expected()));
  }

  @Override
  public String getIdentifierQuote() {
    return "`";
  }

  @Override
  public String formatLiteral(ModelColumn column, Object value) {
    return switch (value) {
      case String text ->
          "CAST(" + formatLiteral(column, ByteString.copyOf(text.getBytes(UTF_8))) + " AS STRING)";
      case ByteString bytes -> "X'" + bytes.hex() + "'";
      case LocalDate date -> "date_from_unix_date(" + date.toEpochDay() + ")";
      case Instant time -> "timestamp_micros(" + ModelValues.toEpochMicros(time) + ")";
      case UUID uuid -> TextFormat.quoteValue(uuid);
      default -> "CAST(" + TextFormat.quoteValue(value) + " AS " + column.formatType() + ")";
    };
  }

  @Override
  public List<Map<String, Object>> runQuery(String query, List<ModelColumn> resultColumns) {
    return process.fetchRows(Map.of("query", query), resultColumns);
  }

  @Override
  public void close() {
    process.close();
  }
}
