package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.maintenance.BasePageRecovery;
import io.lodestar.history.metadata.Base;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BasePageRecoveryTest {
  private final TestTable table = new TestTable(new MemoryFileIO().openStore(), 4, 1, Map.of());
  private List<Base> expectedBases;

  @BeforeEach
  void loseAllBasePages() throws IOException {
    for (int round = 0; round < 60; round++) {
      table.tierChanges();
      table.runMaintenance();
    }
    expectedBases = table.store.readBasePage(table.getHead(), 0).bases();
    deleteObjects(".bases");
  }

  @Test
  void recoversEveryBaseFromTheManifests() throws IOException {
    assertThat(expectedBases).hasSizeGreaterThan(table.info.bucketCount());

    assertThat(recoverBases().orElseThrow())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("clusterAgeMicros")
        .isEqualTo(expectedBases);
  }

  @Test
  void dropsNewestBasesOnlyIfTheirChangelogExists() throws IOException {
    deleteObjects(".avro");
    assertThat(recoverBases()).contains(List.of());

    table.store.delete(table.store.readIndex(table.getHead().segments().getFirst()).getFileNames());
    assertThat(recoverBases()).isEmpty();
  }

  private Optional<List<Base>> recoverBases() throws IOException {
    return new BasePageRecovery(table.store.withPrivateCache(0), table.getHead(), 0, 0)
        .recoverBases();
  }

  private void deleteObjects(String suffix) {
    table.store.delete(
        Streams.stream(table.store.listAll()).filter(name -> name.endsWith(suffix)).toList());
  }
}
