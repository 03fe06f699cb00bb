package io.lodestar.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeletionRecoveryTest {
  @ParameterizedTest
  @CsvSource({"false, 90d", "true, forever"})
  void recoveredRetentionIsAtLeastTheCommittedOne(boolean missesCommit, String expectedRetention) {
    var table =
        new TableInfo(
            1,
            new UUID(1, 1),
            "orders",
            Schema.parse("id INT", "id"),
            1,
            1,
            Map.of("retention", "7d"));
    var editor = new MetadataEditor(MetadataHistory.generateVersions(1, 1).getFirst());
    editor.addTable(table, List.of(List.of(1)));
    ClusterMetadata created = editor.build();
    ClusterMetadata committed = setRetention(created, table, "90d");
    ClusterMetadata stored = setRetention(committed, table, "1s");
    var changes = new ChangeVersions(0);
    changes.recordChange(ChangeVersions.getOptionsSubject(table.uuid()), stored.version());

    ClusterMetadata recovered =
        DeletionRecovery.revertUnconfirmedDeletion(
            stored, missesCommit ? created : committed, changes);

    assertThat(recovered.getTable("orders").info().options())
        .containsEntry("retention", expectedRetention);
  }

  private static ClusterMetadata setRetention(
      ClusterMetadata base, TableInfo table, String retention) {
    var editor = new MetadataEditor(base);
    editor.updateTable(table.withOptions(Map.of("retention", retention)));
    return editor.build();
  }
}
