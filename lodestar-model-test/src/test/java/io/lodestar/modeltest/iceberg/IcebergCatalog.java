package io.lodestar.modeltest.iceberg;

import com.google.common.base.Splitter;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.TableModel;
import io.lodestar.testkit.process.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;

/** Iceberg's own client of the cluster's REST catalog. */
public final class IcebergCatalog implements Closeable {
  private final RESTCatalog catalog = new RESTCatalog();

  public IcebergCatalog(ModelCluster cluster) {
    catalog.initialize(
        "lodestar", Map.of("uri", cluster.getCatalogUri(), "io-impl", LocalFileIo.class.getName()));
  }

  Table loadTable(String name) {
    return catalog.loadTable(TableIdentifier.of("default", name));
  }

  /** Returns the changelog and the snapshot of {@code table}, once they have its newest column. */
  List<IcebergRelation> awaitRelations(RandomTable table) {
    TableModel model = table.model();
    String snapshotName = table.name() + "_snapshot";
    String lastColumn = table.getColumns().getLast().name();
    Polling.waitUntil(
        snapshotName + " has column " + lastColumn,
        ModelCluster.TIMEOUT,
        () -> loadTable(snapshotName).schema().findField(lastColumn) != null);
    return List.of(
        new IcebergRelation(
            table.name() + "_changelog",
            Relation.ofChangelog(model, model.getEarliestOffsets(), model.getTieredOffsets())),
        new IcebergRelation(
            snapshotName, Relation.ofSnapshot(model, fetchEndOffsets(snapshotName))));
  }

  @Override
  public void close() throws IOException {
    catalog.close();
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
