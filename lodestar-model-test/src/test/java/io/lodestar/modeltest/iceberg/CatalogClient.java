package io.lodestar.modeltest.iceberg;

import com.google.common.base.Splitter;
import io.lodestar.launcher.Polling;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.TableModel;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;

/** Iceberg's own client of the cluster's REST catalog. */
public final class CatalogClient implements Closeable {
  private final RESTCatalog catalog = new RESTCatalog();

  public CatalogClient(ModelCluster cluster) {
    catalog.initialize(
        "lodestar", Map.of("uri", cluster.getCatalogUri(), "io-impl", LocalFileIo.class.getName()));
  }

  Table loadTable(String name) {
    return catalog.loadTable(TableIdentifier.of("default", name));
  }

  /** Returns the changelog and the snapshot of {@code table}, once they have its newest column. */
  List<IcebergRelation> awaitRelations(RandomTable table) {
    TableModel model = table.model();
    String lastColumn = table.getColumns().getLast().name();
    Polling.waitUntil(
        table.name() + " has column " + lastColumn,
        ModelCluster.TIMEOUT,
        () -> loadTable(findSnapshotName(table)).schema().findField(lastColumn) != null);
    String snapshotName = findSnapshotName(table);
    return List.of(
        new IcebergRelation(
            table.name() + "_changelog",
            Relation.ofChangelog(model, model.getEarliestOffsets(), model.getTieredOffsets()),
            /* isView= */ false),
        new IcebergRelation(
            snapshotName,
            Relation.ofSnapshot(model, fetchEndOffsets(snapshotName)),
            /* isView= */ false));
  }

  /** Also returns the view of the current rows, and that of a random time if that is tiered. */
  List<IcebergRelation> awaitRelationsAndViews(RandomTable table, Random random) {
    List<IcebergRelation> relations = new ArrayList<>(awaitRelations(table));
    relations.add(
        new IcebergRelation(
            table.name(),
            Relation.ofRows(table.model(), table.model().getTieredOffsets()),
            /* isView= */ true));
    Instant time = QueryGenerator.drawTime(random, table.model());
    Map<Integer, Long> offsets = table.model().findOffsetsAfter(time);
    if (offsets.keySet().stream()
        .allMatch(bucket -> offsets.get(bucket) <= table.model().getTieredOffsets().get(bucket))) {
      relations.add(
          new IcebergRelation(
              table.name() + "@" + time,
              Relation.ofRows(table.model(), offsets),
              /* isView= */ true));
    }
    return relations;
  }

  @Override
  public void close() throws IOException {
    catalog.close();
  }

  private String findSnapshotName(RandomTable table) {
    return catalog
        .loadView(TableIdentifier.of("default", table.name()))
        .properties()
        .get("lodestar.base-table");
  }

  private Map<Integer, Long> fetchEndOffsets(String name) {
    Snapshot snapshot = loadTable(name).currentSnapshot();
    Map<Integer, Long> offsets = new TreeMap<>();
    if (snapshot != null) {
      Splitter.on(',')
          .split(snapshot.summary().get("lodestar.end-offsets"))
          .forEach(offset -> offsets.put(offsets.size(), Long.valueOf(offset)));
    }
    return offsets;
  }
}
