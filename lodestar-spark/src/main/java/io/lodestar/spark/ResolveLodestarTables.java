package io.lodestar.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.GetColumnByOrdinal;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.UpCast;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.streaming.StreamingRelationV2;
import org.apache.spark.sql.connector.catalog.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;
import scala.PartialFunction;
import scala.collection.immutable.Seq;

/** Replaces each {@link RowsTable} by its query, and wraps the changelogs that streams read. */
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
    return plan.resolveOperatorsDown(toPartialFunction(this::resolveOperator));
  }

  private LogicalPlan resolveOperator(LogicalPlan plan) {
    if (plan instanceof DataSourceV2Relation relation
        && relation.table() instanceof RowsTable rows) {
      return expandView(relation, rows.view());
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

  /** Keeps the ids of the relation's columns, to which its parents may already refer. */
  private LogicalPlan expandView(DataSourceV2Relation relation, View view) {
    for (String option : SNAPSHOT_OPTIONS) {
      if (relation.options().containsKey(option)) {
        throw new IllegalArgumentException(
            "the option %s does not apply to %s; use timestampAsOf or versionAsOf for older rows, or NAME_changelog for changes"
                .formatted(option, view.name()));
      }
    }
    List<NamedExpression> columns = new ArrayList<>();
    for (AttributeReference column : asJava(relation.output())) {
      var value = new GetColumnByOrdinal(columns.size(), column.dataType());
      columns.add(
          new Alias(
              new UpCast(value, column.dataType(), toSeq(List.of())),
              column.name(),
              column.exprId(),
              toSeq(List.of()),
              Option.empty(),
              toSeq(List.of())));
    }
    return new Project(toSeq(columns), parseQuery(view));
  }

  private LogicalPlan parseQuery(View view) {
    LogicalPlan query;
    try {
      query = session.sessionState().sqlParser().parseQuery(view.query());
    } catch (ParseException e) {
      throw new IllegalStateException("cannot parse the SQL of " + view.name(), e);
    }
    // The outermost filter only calls the function that makes the view fail in other catalogs.
    if (!(query instanceof Project project && project.child() instanceof Filter filter)) {
      throw new IllegalStateException(
          "the SQL of %s has an unknown form; use the jar of the cluster's release"
              .formatted(view.name()));
    }
    return filter
        .child()
        .resolveOperatorsUp(toPartialFunction(plan -> qualifyTableName(plan, view)));
  }

  private static LogicalPlan qualifyTableName(LogicalPlan plan, View view) {
    if (!(plan instanceof UnresolvedRelation table)) {
      return plan;
    }
    List<String> name =
        List.of(
            view.currentCatalog(), view.currentNamespace()[0], table.multipartIdentifier().last());
    return table.copy(toSeq(name), table.options(), table.isStreaming());
  }

  private static PartialFunction<LogicalPlan, LogicalPlan> toPartialFunction(
      UnaryOperator<LogicalPlan> function) {
    return PartialFunction.fromFunction(function::apply);
  }

  private static <T> Seq<T> toSeq(List<T> list) {
    return asScala(list).toSeq();
  }
}
