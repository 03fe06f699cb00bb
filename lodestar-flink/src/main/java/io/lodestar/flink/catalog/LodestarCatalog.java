package io.lodestar.flink.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.TableSpec;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.schema.TtlOptions;
import io.lodestar.flink.ClusterAddress;
import io.lodestar.flink.TypeMapping;
import io.lodestar.flink.table.ConnectorOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.table.api.internal.TableEnvironmentImpl;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.TableChange;
import org.apache.flink.table.catalog.TableDistribution;
import org.apache.flink.table.catalog.exceptions.CatalogException;
import org.apache.flink.table.catalog.exceptions.DatabaseNotExistException;
import org.apache.flink.table.catalog.exceptions.TableAlreadyExistException;
import org.apache.flink.table.catalog.exceptions.TableNotExistException;
import org.jspecify.annotations.Nullable;

/** Lists, creates and drops a cluster's tables, and adds columns to them. */
final class LodestarCatalog extends TableOnlyCatalog {
  private static final String REPLICAS_OPTION = "replicas";

  private final ClusterAddress cluster;
  private final Map<String, String> connectorOptions;
  private @Nullable Lodestar client;

  LodestarCatalog(String name, ClusterAddress cluster, Map<String, String> connectorOptions) {
    super(name);
    this.cluster = cluster;
    this.connectorOptions = connectorOptions;
  }

  @Override
  public void open() {
    client = cluster.connect();
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }

  @Override
  public List<String> listTables(String database) throws DatabaseNotExistException {
    checkDatabaseExists(database);
    return getClient().getAdmin().listTables().stream().map(TableInfo::name).toList();
  }

  @Override
  public boolean tableExists(ObjectPath path) {
    return findSchema(path).isPresent();
  }

  @Override
  public CatalogBaseTable getTable(ObjectPath path) throws TableNotExistException {
    Schema schema = findSchema(path).orElseThrow(() -> new TableNotExistException(getName(), path));
    var builder = org.apache.flink.table.api.Schema.newBuilder();
    schema
        .getColumns()
        .forEach(column -> builder.column(column.name(), TypeMapping.toFlinkType(column)));
    Map<String, String> options = new HashMap<>(connectorOptions);
    options.put(ConnectorOptions.TABLE.key(), path.getObjectName());
    return CatalogTable.newBuilder()
        .schema(builder.primaryKey(schema.getPrimaryKey()).build())
        .options(options)
        .build();
  }

  @Override
  public void createTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfExists)
      throws TableAlreadyExistException, DatabaseNotExistException {
    checkDatabaseExists(path.getDatabaseName());
    if (!(table instanceof ResolvedCatalogTable resolved)) {
      throw newUnsupportedException("views");
    }
    try {
      getClient().createTable(toTableSpec(path.getObjectName(), resolved));
    } catch (LodestarException e) {
      if (e.getCode() != ErrorCode.ALREADY_EXISTS) {
        throw new CatalogException(e.getMessage(), e);
      }
      if (!ignoreIfExists) {
        throw new TableAlreadyExistException(getName(), path, e);
      }
    }
  }

  private static TableSpec toTableSpec(String name, ResolvedCatalogTable table) {
    ResolvedSchema schema = table.getResolvedSchema();
    checkArgument(schema.getPrimaryKey().isPresent(), "table '%s' needs a PRIMARY KEY", name);
    checkArgument(
        schema.getWatermarkSpecs().isEmpty() && !table.isPartitioned(),
        "the catalog stores no watermarks or partitions; declare a TEMPORARY table LIKE '%s' for them",
        name);
    checkArgument(
        table.getDistribution().stream()
            .noneMatch(distribution -> distribution.getKind() == TableDistribution.Kind.RANGE),
        "table '%s' cannot be DISTRIBUTED BY RANGE; buckets are hash partitions",
        name);
    checkArgument(
        schema.getIndexes().isEmpty() && schema.getImmutableColumns().isEmpty(),
        "table '%s' cannot have indexes or immutable columns",
        name);
    Map<String, String> options = new HashMap<>(table.getOptions());
    String replicas = options.remove(REPLICAS_OPTION);
    TableSpec defaults = TableSpec.of(name);
    return new TableSpec(
        name,
        schema.getColumns().stream().map(LodestarCatalog::toColumn).toList(),
        schema.getPrimaryKey().get().getColumns(),
        table.getDistribution().map(TableDistribution::getBucketKeys).orElse(List.of()),
        table
            .getDistribution()
            .flatMap(TableDistribution::getBucketCount)
            .orElse(defaults.bucketCount()),
        replicas == null ? defaults.replicaCount() : Integer.parseInt(replicas),
        options);
  }

  private static Column toColumn(org.apache.flink.table.catalog.Column column) {
    checkArgument(
        column.isPhysical(), "the catalog cannot store the computed column '%s'", column.getName());
    return TypeMapping.toColumn(column.getName(), column.getDataType().getLogicalType());
  }

  @Override
  public void dropTable(ObjectPath path, boolean ignoreIfNotExists) throws TableNotExistException {
    if (tableExists(path)) {
      checkNotReplacing(path);
      getClient().getAdmin().dropTable(path.getObjectName());
    } else if (!ignoreIfNotExists) {
      throw new TableNotExistException(getName(), path);
    }
  }

  /**
   * Flink replaces a table by dropping it before it shows the catalog the new definition, which may
   * be invalid or select from that table. Only the caller distinguishes this from {@code DROP
   * TABLE}.
   */
  private static void checkNotReplacing(ObjectPath path) {
    if (StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame ->
                        frame.getClassName().equals(TableEnvironmentImpl.class.getName())
                            && frame.getMethodName().equals("getModifyOperation")))) {
      throw new CatalogException(
          "table '%s' cannot be replaced atomically, and is unchanged; use DROP TABLE and then CREATE TABLE"
              .formatted(path.getObjectName()));
    }
  }

  @Override
  public void alterTable(
      ObjectPath path,
      CatalogBaseTable newTable,
      List<TableChange> changes,
      boolean ignoreIfNotExists)
      throws TableNotExistException {
    Schema schema = findSchema(path).orElse(null);
    if (schema == null) {
      if (ignoreIfNotExists) {
        return;
      }
      throw new TableNotExistException(getName(), path);
    }
    if (changes.size() == 1
        && changes.get(0) instanceof TableChange.SetOption option
        && List.of(REPLICAS_OPTION, TtlOptions.TTL, TtlOptions.RATE).contains(option.getKey())) {
      getClient()
          .getAdmin()
          .setTableOptions(path.getObjectName(), Map.of(option.getKey(), option.getValue()));
      return;
    }
    List<SchemaChange> schemaChanges =
        changes.stream().map(LodestarCatalog::toSchemaChange).toList();
    // An invalid change must fail the statement before any is made.
    var unused = schema.withChanges(schemaChanges);
    schemaChanges.forEach(
        change -> getClient().getAdmin().alterColumns(path.getObjectName(), change));
  }

  @Override
  public void renameTable(ObjectPath path, String newName, boolean ignoreIfNotExists)
      throws TableNotExistException, TableAlreadyExistException {
    try {
      getClient().getAdmin().renameTable(path.getObjectName(), newName);
    } catch (LodestarException e) {
      if (e.getCode() == ErrorCode.ALREADY_EXISTS) {
        throw new TableAlreadyExistException(
            getName(), new ObjectPath(path.getDatabaseName(), newName), e);
      } else if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      } else if (!ignoreIfNotExists) {
        throw new TableNotExistException(getName(), path, e);
      }
    }
  }

  private static SchemaChange toSchemaChange(TableChange change) {
    if (change instanceof TableChange.AddColumn addition && addition.getPosition() == null) {
      return new SchemaChange.AddColumn(toColumn(addition.getColumn()));
    } else if (change instanceof TableChange.DropColumn drop) {
      return new SchemaChange.DropColumn(drop.getColumnName());
    } else if (change instanceof TableChange.ModifyColumnName renaming) {
      return new SchemaChange.RenameColumns(
          Map.of(renaming.getOldColumnName(), renaming.getNewColumnName()));
    } else if (change instanceof TableChange.ModifyPhysicalColumnType modification) {
      Column column = toColumn(modification.getNewColumn());
      if (column.nullable() == toColumn(modification.getOldColumn()).nullable()) {
        return new SchemaChange.WidenColumn(column.name(), column.type());
      }
    }
    throw newUnsupportedException(
        "changes to a table other than appending, dropping, renaming and widening columns, and setting 'replicas', 'ttl' or 'ttl-rate'");
  }

  private Optional<Schema> findSchema(ObjectPath path) {
    if (!databaseExists(path.getDatabaseName())) {
      return Optional.empty();
    }
    try {
      Column.checkName("table", path.getObjectName());
    } catch (IllegalArgumentException e) {
      // The planner also asks for names that are not valid for a table.
      return Optional.empty();
    }
    // Unlike a listing, this needs no controller.
    try {
      return Optional.of(getClient().openTable(path.getObjectName()).getSchema());
    } catch (LodestarException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND || e.getCode() == ErrorCode.PERMISSION_DENIED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Lodestar getClient() {
    return requireNonNull(client, "the catalog is not open");
  }
}
