package io.lodestar.modeltest.harness;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.generator.NameGenerator;
import io.lodestar.modeltest.generator.OperationGenerator;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.generator.SchemaChangeGenerator;
import io.lodestar.modeltest.generator.SchemaGenerator;
import io.lodestar.modeltest.generator.TableShape;
import io.lodestar.modeltest.model.Alteration;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelSchema;
import io.lodestar.modeltest.model.TableModel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** One seed's table in the cluster, with its model. One thread uses it at a time. */
public record RandomTable(
    ModelCluster cluster,
    long seed,
    String name,
    TableModel model,
    OperationGenerator operations,
    SchemaChangeGenerator schemaChanges,
    Map<ClientRole, Table> handles) {

  public static RandomTable create(ModelCluster cluster, long seed, Random random) {
    TableShape shape = TableShape.ofSeed(seed);
    ModelSchema schema = SchemaGenerator.drawSchema(random, shape);
    String name = NameGenerator.drawTableName(random, seed);
    createEmptyTable(cluster, random, name, schema);
    return new RandomTable(
        cluster,
        seed,
        name,
        new TableModel(schema),
        new OperationGenerator(random, schema, shape),
        new SchemaChangeGenerator(),
        openHandles(cluster, name));
  }

  /**
   * Returns {@code offsets} as a start: bare, unless this is a restored table, which refuses those.
   */
  public TablePosition toStart(Map<Integer, Long> offsets) {
    TableInfo info = getHandle(ClientRole.ADMIN).getInfo();
    TablePosition bare = TablePosition.ofBareOffsets(offsets);
    if (!info.options().containsKey(TableInfo.RESTORED_OPTION)) {
      return bare;
    }
    if (offsets.values().stream().anyMatch(offset -> offset > 0)) {
      var options = StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(bare));
      assertThatThrownBy(() -> getHandle(ClientRole.STREAM).openStream(options))
          .hasMessageContaining("bare offsets may be those of an earlier table");
    }
    return bare.bindToTable(info);
  }

  /** Creates a table through the Java client or the command line. */
  public static void createEmptyTable(
      ModelCluster cluster, Random random, String name, ModelSchema schema) {
    String columns = schema.columns().stream().map(ModelColumn::toString).collect(joining(", "));
    if (random.nextBoolean()) {
      cluster
          .getClient(ClientRole.ADMIN)
          .createTable(
              new TableSpec(
                  name,
                  Column.parseList(columns),
                  ModelColumn.getNames(schema.primaryKey()),
                  ModelColumn.getNames(schema.getBucketKey()),
                  schema.bucketCount(),
                  3,
                  Map.of()));
    } else {
      cluster
          .getCommandRunner()
          .runSuccessfully(
              random,
              "",
              List.of(
                  "table",
                  "create",
                  name,
                  "--columns=" + columns,
                  "--primary-key=" + ModelColumn.joinNames(schema.primaryKey()),
                  "--bucket-key=" + ModelColumn.joinNames(schema.getBucketKey()),
                  "--buckets=" + schema.bucketCount()));
    }
  }

  /**
   * Restores this table under a new name, with a random option. Its newest bases must be at its
   * tiered offsets.
   */
  public RandomTable restoreCopy(Random random) {
    String copyName = "restored_" + seed;
    Instant asOf = random.nextBoolean() ? QueryGenerator.drawTime(random, model) : null;
    TableModel copy =
        model.copyUpTo(asOf == null ? model.getEndOffsets() : model.findOffsetsAfter(asOf));
    if (random.nextBoolean()) {
      // With a time, the model cannot predict the cut. BasketChecks covers that.
      var options =
          new RestoreOptions(asOf, 0, false, false, /* ignoresTransactions= */ asOf != null);
      cluster.getClient(ClientRole.ADMIN).getAdmin().restoreTable(copyName, name, options);
    } else {
      List<String> arguments =
          new ArrayList<>(List.of("table", "restore", copyName, "--from=" + name));
      if (asOf != null) {
        arguments.add("--as-of=" + TextFormat.formatTime(random, asOf));
        arguments.add("--ignore-transactions");
      } else if (random.nextBoolean()) {
        arguments.add("--skip-old-history");
        copy.expireChangesBelow(model.getTieredOffsets());
      }
      runCommand(random, arguments);
    }
    // New idempotency keys would otherwise get unknown outcomes for a minute.
    runCommand(random, List.of("table", "key-horizon", copyName, "--reset"));
    return new RandomTable(
        cluster, seed, copyName, copy, operations, schemaChanges, openHandles(cluster, copyName));
  }

  /** Returns this table under a new name, with the handles that were opened under the old one. */
  public RandomTable renameTable(Random random) {
    String newName = "Renamed_" + seed + "_" + random.nextInt(Integer.MAX_VALUE);
    AlterInterface.submitName(this, random, newName);
    model.renameTable();
    return new RandomTable(cluster, seed, newName, model, operations, schemaChanges, handles);
  }

  public void setTtl(Random random, String ttl) {
    AlterInterface.submitTtl(this, random, ttl);
    model.setTtl(ttl);
  }

  /** Sets a short retention until the existing changes have expired. */
  public void expireAllChanges() {
    Admin admin = cluster.getClient(ClientRole.ADMIN).getAdmin();
    admin.setTableOptionsAndExpireHistory(name, Map.of("retention", "1s"));
    new StorageInspector(this).waitUntilAllExpired();
    admin.setTableOptions(name, Map.of("retention", "forever"));
    model.expireChangesBelow(model.getEndOffsets());
  }

  /** Adds, drops, renames or widens columns, once or several times. */
  public void changeSchema(Random random) {
    do {
      // Every third table is never altered, since such tables take shorter paths.
      if (random.nextInt(3) == 0 || seed % 3 == 2) {
        addRandomColumn(random);
      } else {
        Alteration alteration = schemaChanges.drawAlteration(random, model.getSchema());
        AlterInterface.submitAlteration(this, random, alteration);
        model.alterColumns(alteration);
        operations.alterKeys(alteration, model.getSchema());
      }
    } while (random.nextInt(3) == 0);
    if (random.nextInt(4) == 0) {
      // The replicas move during the following writes and reads.
      AlterInterface.submitReplicaCount(this, random, random.nextInt(1, 4));
    }
  }

  private void addRandomColumn(Random random) {
    ModelColumn column = schemaChanges.drawColumn(random, model.getSchema());
    if (random.nextBoolean()) {
      cluster
          .getClient(ClientRole.ADMIN)
          .getAdmin()
          .addColumn(name, Column.parse(column.toString()));
    } else {
      runCommand(random, List.of("table", "add-column", name, column.toString()));
    }
    model.addColumn(column);
  }

  /** Returns a handle that was opened when the table was created, and never refreshed by a test. */
  public Table getHandle(ClientRole role) {
    return handles.get(role);
  }

  public List<ModelColumn> getColumns() {
    return model.getSchema().columns();
  }

  /** Returns the standard output of a command without input that must succeed. */
  @CanIgnoreReturnValue
  public String runCommand(Random random, List<String> arguments) {
    return cluster.getCommandRunner().runSuccessfully(random, "", arguments);
  }

  @Override
  public String toString() {
    ModelSchema schema = model.getSchema();
    return name
        + " with "
        + schema.bucketCount()
        + " buckets, primary key "
        + ModelColumn.getNames(schema.primaryKey())
        + ", bucket key "
        + ModelColumn.getNames(schema.getBucketKey())
        + " and columns "
        + schema.columns();
  }

  private static Map<ClientRole, Table> openHandles(ModelCluster cluster, String name) {
    return Maps.toMap(
        List.of(ClientRole.values()), role -> cluster.getClient(role).openTable(name));
  }
}
