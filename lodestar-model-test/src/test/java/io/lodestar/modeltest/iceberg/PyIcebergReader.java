package io.lodestar.modeltest.iceberg;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;

import com.google.common.collect.Lists;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.Selection;
import java.io.Closeable;
import java.io.IOException;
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
      Selection drawn = QueryGenerator.drawSelection(random, relation.expected());
      var selection =
          new Selection(drawn.columns(), QueryGenerator.perturbOperands(random, drawn.filter()));
      String filter =
          selection.filter().isEmpty()
              ? "true"
              : FilterTerm.formatAll(selection.filter(), "\"", PyIcebergReader::formatOperand);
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
          Lists.transform(rows, relation.expected()::trimBitmap));
    }
  }

  @Override
  public void close() {
    process.close();
  }

  private static String formatOperand(FilterTerm term) {
    return term.operand() instanceof ByteString bytes
        ? "X'" + bytes.hex() + "'"
        : TextFormat.formatOperand(term);
  }
}
