package io.lodestar.spark;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.View;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.StructField;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * Replaces each {@link RowsTable} without a position by the query of its newest rows, and reads all
 * tables of one query at one cut. It runs in the optimizer, because Spark analyzes each DataFrame
 * of a join when it is created.
 */
final class BindCurrentRows extends Rule<LogicalPlan> {
  static final String CUT_PROPERTY = "lodestar.cut";
  private static final String UUID_PROPERTY = "lodestar.table-uuid";

  /** The tables that one query has bound in one catalog. */
  private static final class Binding {
    final Map<Identifier, View> views = new HashMap<>();

    /** Null until a table with transactions is bound. */
    @Nullable String cutId;
  }

  private record QueryState(Map<String, Binding> bindingsByCatalog, CachedRowsCheck cachedRows) {
    QueryState() {
      this(new HashMap<>(), new CachedRowsCheck());
    }
  }

  /** Subqueries are optimized separately, but with the tracker of their query. */
  private static final Map<QueryPlanningTracker, QueryState> STATES_BY_QUERY =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final SparkSession session;

  BindCurrentRows(SparkSession session) {
    this.session = session;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    Option<QueryPlanningTracker> tracker = QueryPlanningTracker.get();
    QueryState state =
        tracker.isEmpty()
            ? new QueryState()
            : STATES_BY_QUERY.computeIfAbsent(tracker.get(), unused -> new QueryState());
    LogicalPlan boundPlan =
        plan.transformUp(ViewQueries.toPartialFunction(operator -> bindOperator(operator, state)));
    state.cachedRows().checkSingleCut();
    return boundPlan;
  }

  private LogicalPlan bindOperator(LogicalPlan plan, QueryState state) {
    if (plan instanceof InMemoryRelation cache) {
      state.cachedRows().addCache(cache);
    }
    if (!(plan instanceof DataSourceV2Relation relation
        && relation.table() instanceof RowsTable rows)) {
      return plan;
    }
    var catalog = (LodestarCatalog) relation.catalog().get();
    Binding binding =
        state.bindingsByCatalog().computeIfAbsent(catalog.name(), unused -> new Binding());
    View view;
    try {
      view = bindView(catalog, relation.identifier().get(), binding);
    } catch (NoSuchTableException e) {
      throw new IllegalStateException(rows.name() + " was dropped or renamed", e);
    }
    checkCompatible(rows.view(), view);
    if (binding.cutId != null) {
      state.cachedRows().addNewCut();
    }
    LogicalPlan query = ViewQueries.expandView(session, relation, view);
    // The optimizer has passed the batch that removes aliases.
    return EliminateSubqueryAliases.apply(
        session
            .sessionState()
            .analyzer()
            .executeAndCheck(query, new QueryPlanningTracker(Option.empty())));
  }

  private static View bindView(LodestarCatalog catalog, Identifier identifier, Binding binding)
      throws NoSuchTableException {
    View view = binding.views.get(identifier);
    if (view != null) {
      return view;
    }
    // Unlike a view at a cut, this one is refused while history lags.
    view = catalog.loadRows(identifier, identifier.name()).view();
    String cutId = view.properties().get(CUT_PROPERTY);
    if (binding.cutId == null && cutId != null) {
      checkWithoutTransactions(catalog, binding);
      binding.cutId = cutId;
    } else if (binding.cutId != null && !binding.cutId.equals(cutId)) {
      view = catalog.loadRowsAtCut(identifier, binding.cutId).view();
    }
    binding.views.put(identifier, view);
    return view;
  }

  /** The cut could have the first transaction of a table that was bound before it. */
  private static void checkWithoutTransactions(LodestarCatalog catalog, Binding binding)
      throws NoSuchTableException {
    for (Identifier identifier : binding.views.keySet()) {
      if (catalog.loadRows(identifier, identifier.name()).properties().containsKey(CUT_PROPERTY)) {
        throw new IllegalStateException(
            identifier
                + " got its first transaction while the query was planned; repeat the query");
      }
    }
  }

  private static void checkCompatible(View analyzed, View current) {
    List<StructField> fields = Arrays.asList(analyzed.schema().fields());
    boolean isSameTable =
        Objects.equals(
            analyzed.properties().get(UUID_PROPERTY), current.properties().get(UUID_PROPERTY));
    if (!isSameTable
        || Collections.indexOfSubList(Arrays.asList(current.schema().fields()), fields) != 0) {
      throw new IllegalStateException(
          "%s since the DataFrame of %s was created; create it again"
              .formatted(
                  isSameTable ? "columns have changed" : "another table has taken the name",
                  analyzed.name()));
    }
  }
}
