package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Base files are deleted or corrupted while their changelog is complete. */
class DamagedBaseScenarioTest {
  private final Scenario scenario =
      new Scenario(
          Long.getLong("seed", 1),
          3,
          Map.of(
              "wal.retained-size",
              "0",
              "tiering.interval",
              "500ms",
              "history.base-interval",
              "2s"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newBasesAreWrittenUnderLoad(boolean deletes) {
    scenario.runMillis(4000);
    damageBases(deletes);
    long[] offsets = openIndex().getHead().tiered().offsets();
    scenario.cluster.pollUntil(
        "every bucket has a newer base",
        () ->
            IntStream.range(0, offsets.length)
                .allMatch(
                    bucket ->
                        openIndex().getHead().baseSummaries().get(bucket).endOffset()
                            > offsets[bucket]));
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexRebuildOfIdleTableCausesRepair(boolean deletes) {
    scenario.stopLoad();
    scenario.runMillis(10_000);
    Set<String> damaged = damageBases(deletes);
    SimulatedNode node = scenario.cluster.getNode(1);
    node.replaceDisk(new MemoryDisk());
    node.start();
    scenario.cluster.pollUntil(
        "the bases are replaced", () -> Collections.disjoint(listBaseLocations(), damaged));
    scenario.verify();
  }

  @Test
  void expiryRepairsBasesBeforeItRemovesTheirChanges() throws IOException {
    scenario.stopLoad();
    scenario.runMillis(10_000);
    damageBases(/* deletes= */ false);
    scenario.await(
        scenario
            .workload
            .getAdminClient()
            .getAdmin()
            .setTableOptionsAndExpireHistoryAsync(
                scenario.workload.getTable().name(), Map.of("retention", "1s")));
    scenario.cluster.pollUntil(
        "all changes have expired", () -> openIndex().getHead().segments().isEmpty());
    RangeIndex index = openIndex();
    for (Base base : index.getStore().readBasePage(index.getHead(), 0).bases()) {
      for (FileSlice slice : index.getStore().getSlices(base.bucket(), base.files())) {
        FileVerifier.verifyFile(index.createOpener(), slice);
      }
    }
    assertThat(index.getHead().earliestOffsets()).isEqualTo(index.getHead().tiered().offsets());
  }

  @CanIgnoreReturnValue
  private Set<String> damageBases(boolean deletes) {
    Set<String> locations = listBaseLocations();
    assertThat(locations).isNotEmpty();
    Map<String, byte[]> objects = scenario.cluster.getBlobs().getObjects();
    for (String location : locations) {
      if (deletes) {
        objects.remove(location);
      } else {
        objects.get(location)[100] ^= 1;
      }
    }
    return locations;
  }

  /** Returns the files of the newest base of each bucket. */
  private Set<String> listBaseLocations() {
    RangeIndex index = openIndex();
    return IntStream.range(0, index.getHead().table().bucketCount())
        .mapToObj(bucket -> index.findBase(bucket, Long.MAX_VALUE))
        .flatMap(base -> base.files().stream())
        .map(file -> index.getStore().getLocation(file.name()))
        .collect(Collectors.toSet());
  }

  private RangeIndex openIndex() {
    TableInfo table = scenario.workload.getTable();
    return new BlobChecker(scenario.cluster, table).getReader().openIndex(table);
  }
}
