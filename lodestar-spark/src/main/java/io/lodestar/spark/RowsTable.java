package io.lodestar.spark;

import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.View;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * Represents a view of rows until {@link ResolveLodestarTables} or {@link BindCurrentRows} replaces
 * it by the view's query.
 *
 * @param isCurrent whether its name has no position, so that each query reads the newest rows
 */
record RowsTable(View view, boolean isCurrent) implements SupportsRead {
  @Override
  public String name() {
    return view.name();
  }

  @Override
  @SuppressWarnings("deprecation") // Spark derives columns() from it.
  public StructType schema() {
    return view.schema();
  }

  @Override
  public Map<String, String> properties() {
    return view.properties();
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_READ);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    throw new IllegalStateException(
        "cannot read %s: the jar lodestar-spark was added after the session started; pass it in --jars or spark.jars"
            .formatted(name()));
  }
}
