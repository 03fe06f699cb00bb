package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.history.TestTable;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.parquet.FileOpener;
import io.lodestar.parquet.RangeSource;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What history needs of every kind of blob store. */
abstract class BlobStoreContract {
  BlobStore store;

  abstract BlobStore openStore() throws Exception;

  @BeforeEach
  void setUpStore() throws Exception {
    store = openStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void objectAppearsWhenItsStreamCloses() throws IOException {
    byte[] content = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(content);
    try (OutputStream output = store.create("a/b")) {
      output.write(content);
      assertThat(store.exists("a/b")).isFalse();
    }
    assertThat(store.read("a/b")).isEqualTo(content);
    byte[] range = new byte[10];
    store.readRange("a/b", 1000, range, 2, 8);
    assertThat(Arrays.copyOfRange(range, 2, 10)).isEqualTo(Arrays.copyOfRange(content, 1000, 1008));
  }

  @Test
  void writeReplacesAnObject() {
    store.write("marker", new byte[] {1, 2});
    store.write("marker", new byte[] {3});
    assertThat(store.read("marker")).containsExactly(3);
  }

  @Test
  void missingBytesFail() {
    store.write("short", new byte[4]);
    assertThatThrownBy(() -> store.read("absent")).isInstanceOf(RuntimeException.class);
    assertThatThrownBy(() -> store.readRange("short", 2, new byte[4], 0, 4))
        .isInstanceOf(RuntimeException.class);
  }

  @Test
  void listAndDeleteStayWithinTheirDirectory() {
    for (String name : List.of("t/1", "t/sub/2", "t/sub/3", "t2/1")) {
      store.write(name, new byte[1]);
    }
    store.delete(List.of("t/sub/3", "t/absent"));
    assertThat(store.list("t")).containsExactlyInAnyOrder("t/1", "t/sub/2");
    store.deleteDirectory("t");
    store.deleteDirectory("t");
    assertThat(store.list("t")).isEmpty();
    assertThat(store.list("t2")).containsExactly("t2/1");
  }

  @Test
  void holdsHistoryThroughMaintenance() throws IOException {
    var table = new TestTable(store, 3, 1, Map.of("retention", "20m"));
    for (int round = 0; round < 9; round++) {
      table.tierChanges();
    }
    table.runMaintenance();
    table.collectGarbage();
    table.verifyHistory(table.openIndex());
    assertThat(table.openIcebergTable(TableKind.CHANGELOG).newScan().planFiles()).hasSize(1);
  }

  /** Checks that a client without credentials can read a signed location. */
  void verifySignedLocation() throws IOException {
    store.write("a/file", new byte[] {1, 2, 3, 4});
    byte[] range = new byte[2];
    String location = store.signLocation("a/file", Duration.ofMinutes(5));
    try (RangeSource source = FileOpener.newDefault().open(location, 4)) {
      source.readFully(1, range, 0, 2);
    }
    assertThat(range).containsExactly(2, 3);
  }
}
