package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CorePinnerTest {
  private static final List<Integer> ALL_CORES = List.of(0, 1, 2, 3);
  private static final long COLLECTOR_ID = 1;
  private static final long HTTP_ID = 2;
  private static final long SHARD_ID = 3;
  private static final long NETWORK_ID = 4;
  private static final long STREAM_ID = 5;
  private static final long FLUSH_ID = 6;
  private static final Map<Long, List<Integer>> PINNED_CORES =
      Map.of(
          COLLECTOR_ID, List.of(0),
          HTTP_ID, List.of(0, 1, 2),
          SHARD_ID, List.of(2),
          NETWORK_ID, List.of(3),
          STREAM_ID, List.of(0),
          FLUSH_ID, ALL_CORES);

  private final Map<Long, String> threadNames =
      new HashMap<>(Map.of(COLLECTOR_ID, "Shenandoah GC", HTTP_ID, "http-0"));
  private final Map<Long, List<Integer>> affinities = new HashMap<>();

  @Test
  void givesEachThreadItsCores() {
    CorePinner pinner = createPinner(4);
    startThreads(pinner);
    pinner.recordForeignLoad(0.1);

    assertThat(pinner.isPinned()).isTrue();
    assertThat(affinities).isEqualTo(PINNED_CORES);
  }

  @Test
  void threadsUseAllCoresUntilStartupEnds() {
    CorePinner pinner = createStartingPinner(4);
    startThreads(pinner);
    assertThat(affinities.values()).containsOnly(ALL_CORES);

    pinner.endStartup();
    assertThat(affinities).isEqualTo(PINNED_CORES);
  }

  @Test
  void unpinsAllThreadsUntilTheForeignLoadHasEnded() {
    CorePinner pinner = createPinner(4);
    startThreads(pinner);

    pinner.recordForeignLoad(0.3);
    pinner.recordForeignLoad(0.1);
    assertThat(pinner.isPinned()).isFalse();
    assertThat(affinities.values()).hasSize(6).containsOnly(ALL_CORES);

    pinner.recordForeignLoad(0.03);
    assertThat(affinities).isEqualTo(PINNED_CORES);
  }

  @Test
  void pinsLaterTheThreadsThatStartedUnpinned() {
    CorePinner pinner = createPinner(4);
    pinner.recordForeignLoad(0.3);
    startThreads(pinner);
    assertThat(affinities.values()).hasSize(6).containsOnly(ALL_CORES);

    pinner.recordForeignLoad(0);
    assertThat(affinities).isEqualTo(PINNED_CORES);
  }

  @Test
  void leavesAnExitedThreadAloneSinceItsIdMayBeReused() {
    CorePinner pinner = createPinner(4);
    startThreads(pinner);
    threadNames.remove(STREAM_ID);
    affinities.clear();

    pinner.recordForeignLoad(0.3);
    assertThat(affinities).hasSize(5).doesNotContainKey(STREAM_ID);
  }

  @Test
  void setsNoAffinityUnderAQuota() {
    CorePinner pinner = createPinner(3);
    startThreads(pinner);

    assertThat(pinner.isPinned()).isFalse();
    assertThat(affinities).isEmpty();
  }

  private CorePinner createPinner(int usableCoreCount) {
    CorePinner pinner = createStartingPinner(usableCoreCount);
    pinner.endStartup();
    return pinner;
  }

  private CorePinner createStartingPinner(int usableCoreCount) {
    return new CorePinner(
        CoreAssignment.divide(ALL_CORES, usableCoreCount, 1, 2),
        prefix ->
            threadNames.keySet().stream()
                .filter(id -> threadNames.get(id).startsWith(prefix))
                .toList(),
        affinities::put);
  }

  private void startThreads(CorePinner pinner) {
    startThread(pinner, SHARD_ID, "shard-1", ThreadClass.LATENCY_CRITICAL);
    startThread(pinner, NETWORK_ID, "network-0", ThreadClass.LATENCY_CRITICAL);
    startThread(pinner, STREAM_ID, "stream-0", ThreadClass.LATENCY_CRITICAL);
    startThread(pinner, FLUSH_ID, "index-flush", ThreadClass.IDLE);
  }

  private void startThread(CorePinner pinner, long id, String name, ThreadClass threadClass) {
    threadNames.put(id, name);
    pinner.addThread(id, name, threadClass);
  }
}
