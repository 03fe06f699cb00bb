package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates successive versions of a cluster's metadata by random edits. */
public final class MetadataHistory {
  private static final Schema SCHEMA = Schema.parse("id BIGINT", "id");

  private MetadataHistory() {}

  public static List<ClusterMetadata> generateVersions(long seed, int count) {
    var random = new Random(seed);
    List<NodeInfo> founders =
        IntStream.rangeClosed(1, 3).mapToObj(MetadataHistory::createNode).toList();
    List<ClusterMetadata> versions =
        new ArrayList<>(List.of(ClusterMetadata.createInitial(new UUID(0, seed), founders)));
    while (versions.size() < count) {
      var editor = new MetadataEditor(versions.getLast());
      editRandomly(editor, random);
      versions.add(editor.build());
    }
    return versions;
  }

  private static void editRandomly(MetadataEditor editor, Random random) {
    ClusterMetadata base = editor.getBase();
    if (base.findTable("orders") == null) {
      int id = base.lastTableId() + 1;
      var table =
          new TableInfo(id, new UUID(1, id), "orders", SCHEMA, 1 + random.nextInt(20), 2, Map.of());
      editor.addTable(
          table,
          Stream.generate(() -> chooseReplicas(base, random)).limit(table.bucketCount()).toList());
      return;
    }
    TableInfo table = base.getTable("orders").info();
    long groupId = table.getGroupId(random.nextInt(table.bucketCount()));
    switch (random.nextInt(20)) {
      case 0 -> {
        editor.markDropped(table.id(), 0, random.nextBoolean());
        editor.markFenced(table.id());
        base.tables().headMap(table.id()).keySet().forEach(editor::removeTable);
      }
      case 1, 2 -> editor.putNode(createNode(base.nodes().lastKey() + 1), NodeState.ACTIVE);
      case 3, 4 ->
          editor.updateTable(
              table.withSchema(
                  table.schema().withColumn(Column.parse("c" + base.version() + " INT"))));
      case 5, 6, 7, 8 -> {
        int nodeId = 1 + random.nextInt(Math.min(8, base.nodes().size()));
        editor.setPartial(
            nodeId, !base.controller().isHostedBy(nodeId) && !base.isNodePartial(nodeId));
        editor.markStable(groupId);
      }
      default -> {
        editor.markStable(groupId);
        if (random.nextBoolean()) {
          editor.setReplicas(groupId, chooseReplicas(base, random));
        }
      }
    }
  }

  private static List<Integer> chooseReplicas(ClusterMetadata metadata, Random random) {
    return random.ints(1, metadata.nodes().size() + 1).distinct().limit(2).boxed().toList();
  }

  private static NodeInfo createNode(int id) {
    return new NodeInfo(id, new Address("node" + id, 7400), "", 1);
  }
}
