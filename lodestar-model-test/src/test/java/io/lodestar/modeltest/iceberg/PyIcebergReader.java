package io.lodestar.modeltest.iceberg;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;

import com.google.common.collect.Lists;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.Selection;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Reads the Iceberg tables and views with PyIceberg, and so with Arrow's Parquet reader. */
public final class PyIcebergReader implements Closeable {
  private final CatalogClient catalog;
  private final PythonProcess process;

  public PyIcebergReader(ModelCluster cluster, CatalogClient catalog) throws IOException {
    this.catalog = catalog;
    process = new PythonProcess(cluster.getDirectory(), List.of(cluster.getCatalogUri()));
  }

  public void checkTables(RandomTable table, Random random) {
    for (IcebergRelation relation : catalog.awaitRelationsAndViews(table, random)) {
      Selection selection =
          QueryGenerator.drawSelection(random, relation.expected())
              .retainTerms(PyIcebergReader::hasLiteralSyntax)
              .addNullTests();
      String filter =
          selection.filter().isEmpty()
              ? "true"
              : FilterTerm.formatAll(
                  selection.filter(),
                  "\"",
                  term -> TextFormat.formatOperand(term).replace("Z", "+00:00"));
      List<Map<String, Object>> rows =
          process.fetchRows(
              Map.of(
                  "table",
                  relation.name(),
                  "is_view",
                  relation.isView(),
                  "columns",
                  ModelColumn.getNames(selection.columns()),
                  "filter",
                  filter),
              selection.columns());
      assertSameElements(
          relation.name() + " with " + selection,
          relation.expected().selectRows(selection),
          Lists.transform(rows, Relation::trimBitmap));
    }
  }

  @Override
  public void close() {
    process.close();
  }

  /** PyIceberg's filter syntax cannot spell every value of the other types. */
  private static boolean hasLiteralSyntax(FilterTerm term) {
    return term.operand() == null
        || term.operand() instanceof Integer
        || term.operand() instanceof Long
        || (term.operand() instanceof Instant time && time.toString().startsWith("20"));
  }
}
