package io.lodestar.spark;

import java.util.List;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.streaming.StreamingRelationV2;
import org.apache.spark.sql.connector.catalog.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Replaces each {@link RowsTable} at a fixed position by its query, and wraps the changelogs that
 * streams read.
 */
final class ResolveLodestarTables extends Rule<LogicalPlan> {
  /** Iceberg's options that select snapshots. Spark passes its own two to the catalog instead. */
  private static final List<String> SNAPSHOT_OPTIONS =
      List.of(
          "as-of-timestamp",
          "snapshot-id",
          "branch",
          "tag",
          "start-snapshot-id",
          "end-snapshot-id",
          "start-timestamp",
          "end-timestamp");

  private final SparkSession session;

  ResolveLodestarTables(SparkSession session) {
    this.session = session;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan.resolveOperatorsDown(ViewQueries.toPartialFunction(this::resolveOperator));
  }

  private LogicalPlan resolveOperator(LogicalPlan plan) {
    if (plan instanceof DataSourceV2Relation relation
        && relation.table() instanceof RowsTable rows) {
      checkOptions(relation, rows.view());
      return rows.isCurrent() ? relation : ViewQueries.expandView(session, relation, rows.view());
    }
    if (plan instanceof DeleteFromTable delete
        && delete.table().exists(ResolveLodestarTables::isRowsTable)) {
      // Spark would report an internal error.
      throw new UnsupportedOperationException("cannot run DELETE: Lodestar's catalog is read-only");
    }
    if (plan instanceof StreamingRelationV2 stream) {
      if (stream.table() instanceof RowsTable rows) {
        throw new IllegalArgumentException(
            "a stream cannot read the rows of %s; read NAME_changelog".formatted(rows.name()));
      }
      if (stream.table() instanceof SparkTable table
          && table.table().io() instanceof VerifyingFileIO) {
        return stream.copy(
            stream.source(),
            stream.sourceName(),
            new ChangelogStreamTable(table, session.sessionState().newHadoopConf()),
            stream.extraOptions(),
            stream.output(),
            stream.catalog(),
            stream.identifier(),
            stream.v1Relation());
      }
    }
    return plan;
  }

  private static boolean isRowsTable(LogicalPlan plan) {
    return plan instanceof DataSourceV2Relation relation && relation.table() instanceof RowsTable;
  }

  private static void checkOptions(DataSourceV2Relation relation, View view) {
    for (String option : SNAPSHOT_OPTIONS) {
      if (relation.options().containsKey(option)) {
        throw new IllegalArgumentException(
            "the option %s does not apply to %s; use timestampAsOf or versionAsOf for older rows, or NAME_changelog for changes"
                .formatted(option, view.name()));
      }
    }
  }
}
