package io.lodestar.spark;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.spark.SparkCatalog;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.NoSuchViewException;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.View;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * Iceberg's REST catalog, with Lodestar's views presented as tables. Spark resolves time travel
 * only for tables, and so passes every spelling of it to {@code loadTable}. Only the option {@code
 * uri} is required.
 */
public final class LodestarCatalog extends SparkCatalog {
  @Override
  protected Catalog buildIcebergCatalog(String name, CaseInsensitiveStringMap options) {
    if (options.containsKey(CatalogProperties.FILE_IO_IMPL)) {
      throw new IllegalArgumentException(
          "remove the option io-impl of the catalog '%s': its own FileIO verifies checksums, and selects S3FileIO or HadoopFileIO by the location"
              .formatted(name));
    }
    Map<String, String> properties = new HashMap<>(options.asCaseSensitiveMap());
    properties.put(CatalogUtil.ICEBERG_CATALOG_TYPE, CatalogUtil.ICEBERG_CATALOG_TYPE_REST);
    properties.put(CatalogProperties.FILE_IO_IMPL, VerifyingFileIO.class.getName());
    return super.buildIcebergCatalog(name, new CaseInsensitiveStringMap(properties));
  }

  @Override
  public Table loadTable(Identifier identifier) throws NoSuchTableException {
    evictFromCache(identifier);
    try {
      return super.loadTable(identifier);
    } catch (NoSuchTableException e) {
      return loadRows(identifier, identifier.name());
    }
  }

  @Override
  public Table loadTable(Identifier identifier, long timestampMicros) throws NoSuchTableException {
    evictFromCache(identifier);
    try {
      return super.loadTable(identifier, timestampMicros);
    } catch (NoSuchTableException e) {
      Instant time = Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS);
      return loadRows(identifier, insertPosition(identifier.name(), time.toString()));
    }
  }

  @Override
  public Table loadTable(Identifier identifier, String version) throws NoSuchTableException {
    evictFromCache(identifier);
    try {
      return super.loadTable(identifier, version);
    } catch (NoSuchTableException e) {
      if (!version.matches("\\d{19}")) {
        throw new IllegalArgumentException(
            "invalid version '%s' of '%s'; expected a snapshot id of its changelog, which has 19 digits"
                .formatted(version, identifier.name()),
            e);
      }
      return loadRows(identifier, insertPosition(identifier.name(), version));
    }
  }

  @Override
  public boolean tableExists(Identifier identifier) {
    return super.tableExists(identifier) || viewExists(identifier);
  }

  @Override
  public Identifier[] listTables(String[] namespace) {
    return Stream.of(listViews(namespace), super.listTables(namespace))
        .flatMap(Arrays::stream)
        .toArray(Identifier[]::new);
  }

  /** Hides the views from Iceberg's session extension, which drops a reader's options. */
  @Override
  public View loadView(Identifier identifier) throws NoSuchViewException {
    throw new NoSuchViewException(identifier);
  }

  /** Iceberg's cache is on by default, and would keep serving the commit that it loaded first. */
  private void evictFromCache(Identifier identifier) {
    invalidateTable(identifier);
    String[] namespace = identifier.namespace();
    if (namespace.length == 2) {
      // A metadata table, such as NAME_changelog.snapshots, is built on the cached table.
      invalidateTable(Identifier.of(new String[] {namespace[0]}, namespace[1]));
    }
  }

  /** Loads the view {@code identifier}, which has no position, at the cut {@code cutId}. */
  RowsTable loadRowsAtCut(Identifier identifier, String cutId) throws NoSuchTableException {
    return loadRows(identifier, insertPosition(identifier.name(), "cut=" + cutId));
  }

  RowsTable loadRows(Identifier identifier, String viewName) throws NoSuchTableException {
    try {
      return new RowsTable(
          super.loadView(Identifier.of(identifier.namespace(), viewName)),
          /* isCurrent= */ viewName.matches("[^@]*(@bucket=.*)?"));
    } catch (NoSuchViewException e) {
      throw new NoSuchTableException(identifier);
    }
  }

  /** Turns {@code NAME[@bucket=B,...]} into {@code NAME@POSITION[@bucket=B,...]}. */
  private static String insertPosition(String name, String position) {
    int suffixIndex = name.contains("@") ? name.indexOf('@') : name.length();
    String suffix = name.substring(suffixIndex);
    if (!suffix.isEmpty() && !suffix.startsWith("@bucket=")) {
      throw new IllegalArgumentException(
          "'%s' already names a position, so it takes no time travel".formatted(name));
    }
    return name.substring(0, suffixIndex) + "@" + position + suffix;
  }
}
