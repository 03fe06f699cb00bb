package io.lodestar.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.GetColumnByOrdinal;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.UpCast;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.connector.catalog.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;
import scala.PartialFunction;
import scala.collection.immutable.Seq;

/** Turns the SQL of Lodestar's views into plans. */
final class ViewQueries {
  private ViewQueries() {}

  /**
   * Returns an unresolved plan of {@code view}. It keeps the ids of the relation's columns, to
   * which its parents may already refer.
   */
  static LogicalPlan expandView(SparkSession session, DataSourceV2Relation relation, View view) {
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
    return new Project(toSeq(columns), parseQuery(session, view));
  }

  private static LogicalPlan parseQuery(SparkSession session, View view) {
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

  static PartialFunction<LogicalPlan, LogicalPlan> toPartialFunction(
      UnaryOperator<LogicalPlan> function) {
    return PartialFunction.fromFunction(function::apply);
  }

  private static <T> Seq<T> toSeq(List<T> list) {
    return asScala(list).toSeq();
  }
}
