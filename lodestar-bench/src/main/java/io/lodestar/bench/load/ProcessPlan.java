package io.lodestar.bench.load;

import io.lodestar.bench.check.BucketSlice;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.ReaderGroup;
import io.lodestar.bench.workload.Workload.Start;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a workload's clients and readers among the processes of a run.
 *
 * <p>A process can check its lookups only against the stream. So by default clients run only in
 * processes that get one of the workload's live readers of all columns, which doubles as that
 * process's verifier. A workload without such readers gets an extra verifier per process.
 *
 * <p>A fleet's stream is more than one machine can verify. With {@code checks.verifiers}, one such
 * reader is split by bucket among the first processes, and clients run in all of them.
 *
 * @param verifiedBuckets null if the process has no verifier
 */
record ProcessPlan(
    int clientProcessIndex,
    int clientProcessCount,
    int clientCount,
    @Nullable BucketSlice verifiedBuckets,
    String verifierName,
    boolean verifierIsReader,
    List<Reader> readers) {

  /** A reader other than the verifier, or one part of it. */
  record Reader(String name, ReaderGroup group, BucketSlice buckets) {}

  static ProcessPlan createPlan(
      Workload workload, boolean checksEnabled, int processIndex, int processCount) {
    List<ReaderGroup> all = new ArrayList<>();
    workload.readers().forEach(group -> all.addAll(Collections.nCopies(group.count(), group)));
    all.sort(Comparator.comparing(group -> !canVerify(group)));
    int capableCount =
        checksEnabled ? (int) all.stream().filter(ProcessPlan::canVerify).count() : 0;
    int totalClientCount = workload.clients().count();
    int clientProcessCount = Math.min(processCount, totalClientCount);
    int sliceCount = Math.min(workload.checks().verifiers(), processCount);
    if (sliceCount > 0 && capableCount > 0) {
      int rank = rankForClients(all, sliceCount, processIndex, processCount);
      boolean verifies = processIndex < sliceCount;
      return new ProcessPlan(
          rank,
          clientProcessCount,
          countClients(totalClientCount, rank, clientProcessCount),
          verifies ? new BucketSlice(processIndex, sliceCount) : null,
          getReaderName(0),
          verifies,
          selectReaders(all, 1, sliceCount, processIndex, processCount));
    }
    if (capableCount > 0) {
      clientProcessCount = Math.min(clientProcessCount, capableCount);
    }
    int clientCount = countClients(totalClientCount, processIndex, clientProcessCount);
    boolean verifierIsReader = clientCount > 0 && capableCount > 0;
    int verifierCount = capableCount > 0 ? clientProcessCount : 0;
    return new ProcessPlan(
        processIndex,
        clientProcessCount,
        clientCount,
        clientCount > 0 && checksEnabled ? BucketSlice.ALL : null,
        verifierIsReader ? getReaderName(processIndex) : "verifier-" + processIndex,
        verifierIsReader,
        selectReaders(all, verifierCount, verifierCount, processIndex, processCount));
  }

  /** Returns whether this process compares its verifier's totals with scans of the history. */
  boolean checksHistory(int processIndex) {
    return verifiedBuckets != null && verifiedBuckets.index() == processIndex;
  }

  /**
   * Clients are assigned from the last process backwards, because the first readers cost most.
   * Processes with a reader of history come last: it fills their link, and so delays their
   * requests.
   */
  private static int rankForClients(
      List<ReaderGroup> all, int sliceCount, int processIndex, int processCount) {
    Function<Integer, Boolean> readsHistory =
        index ->
            selectReaders(all, 1, sliceCount, index, processCount).stream()
                .anyMatch(reader -> reader.group().start() == Start.HISTORY);
    return IntStream.range(0, processCount)
        .boxed()
        .sorted(Comparator.comparing(readsHistory).thenComparing(Comparator.reverseOrder()))
        .toList()
        .indexOf(processIndex);
  }

  private static int countClients(int totalCount, int index, int processCount) {
    return index < processCount ? Math.ceilDiv(totalCount - index, processCount) : 0;
  }

  /** Assigns the parts of the readers from {@code firstReader} to the processes in turn. */
  private static List<Reader> selectReaders(
      List<ReaderGroup> all,
      int firstReader,
      int firstProcess,
      int processIndex,
      int processCount) {
    List<Reader> readers = new ArrayList<>();
    int turn = firstProcess;
    for (int index = firstReader; index < all.size(); index++) {
      ReaderGroup group = all.get(index);
      for (int part = 0; part < group.parts(); part++) {
        if (turn++ % processCount == processIndex) {
          readers.add(
              new Reader(getReaderName(index), group, new BucketSlice(part, group.parts())));
        }
      }
    }
    return readers;
  }

  private static String getReaderName(int index) {
    return "reader-" + index;
  }

  private static boolean canVerify(ReaderGroup group) {
    return group.projection() == null && group.start() == Start.LATEST;
  }
}
