package io.lodestar.history.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.maintenance.DamagedObjects;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableStoreTest {
  record Document(int size) {}

  @Test
  void documentOfLaterReleaseIsNotDamage() {
    TableStore store = new TestTable(new MemoryFileIO().openStore(), 1, 1, Map.of()).store;
    store.writeDocument("document", Map.of("size", 1, "quota", 2));

    assertThatThrownBy(
            () ->
                DamagedObjects.readIfIntact(
                    store, () -> store.readDocument("document", Document.class)))
        .hasMessageContainingAll("written by a later release", "field 'quota'");
  }
}
