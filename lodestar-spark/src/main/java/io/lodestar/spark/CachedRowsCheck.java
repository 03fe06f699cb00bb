package io.lodestar.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Refuses a query that could split transactions through Spark's cache. A cache keeps the cut at
 * which it was planned, and Spark substitutes it in any query that contains its plan.
 */
final class CachedRowsCheck {
  /** By cache, its reads of current rows. */
  private final IdentityHashMap<Object, List<DataSourceV2Relation>> relationsByCache =
      new IdentityHashMap<>();

  private boolean readsNewCut;
  private boolean hasChanged;

  void addCache(InMemoryRelation cache) {
    if (!relationsByCache.containsKey(cache.cacheBuilder())) {
      relationsByCache.put(
          cache.cacheBuilder(), listCurrentRows(cache.cacheBuilder().logicalPlan()));
      hasChanged = true;
    }
  }

  /** Records that the query reads the newest rows of a table with transactions. */
  void addNewCut() {
    hasChanged |= !readsNewCut;
    readsNewCut = true;
  }

  void checkSingleCut() {
    List<List<DataSourceV2Relation>> caches =
        relationsByCache.values().stream().filter(relations -> !relations.isEmpty()).toList();
    int maxCacheCount = readsNewCut ? 0 : 1;
    if (hasChanged && caches.size() > maxCacheCount) {
      List<String> names =
          caches.stream()
              .flatMap(
                  relations -> relations.stream().filter(CachedRowsCheck::hasTransactions).limit(1))
              .map(DataSourceV2Relation::name)
              .sorted()
              .toList();
      if (names.size() > maxCacheCount) {
        throw new IllegalStateException(
            "the query could see part of a transaction, because it combines cached rows of %s with rows of another cut; unpersist them, cache the combined result instead, or read each table as `NAME@cut=ID` or `NAME@tiered`"
                .formatted(names.get(0)));
      }
    }
    hasChanged = false;
  }

  private static List<DataSourceV2Relation> listCurrentRows(LogicalPlan plan) {
    List<DataSourceV2Relation> relations = new ArrayList<>();
    for (LogicalPlan operator :
        asJava(plan.collectWithSubqueries(ViewQueries.toPartialFunction(node -> node)))) {
      if (operator instanceof DataSourceV2Relation relation
          && relation.table() instanceof RowsTable) {
        relations.add(relation);
      } else if (operator instanceof InMemoryRelation inner) {
        relations.addAll(listCurrentRows(inner.cacheBuilder().logicalPlan()));
      }
    }
    return relations;
  }

  /** The table can have had its first transaction since it was cached. */
  private static boolean hasTransactions(DataSourceV2Relation relation) {
    if (relation.table().properties().containsKey(BindCurrentRows.CUT_PROPERTY)) {
      return true;
    }
    try {
      return ((LodestarCatalog) relation.catalog().get())
          .loadRows(relation.identifier().get(), relation.identifier().get().name())
          .properties()
          .containsKey(BindCurrentRows.CUT_PROPERTY);
    } catch (NoSuchTableException e) {
      // A renamed table can have transactions under its new name.
      return true;
    }
  }
}
