package io.lodestar.bench.load;

import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.ReaderGroup;
import io.lodestar.bench.workload.Workload.Start;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a workload's clients and readers among the processes of a run.
 *
 * <p>A process can check its lookups only against the whole stream. So by default clients run only
 * in processes that get one of the workload's live readers of all columns, which doubles as that
 * process's verifier. A workload without such readers gets an extra verifier per process.
 *
 * <p>At a fleet's rate a verifier fills a machine. With {@code checks.verifiers}, only the first
 * processes verify, each with one client. The other clients still enter their writes in the ledger.
 */
record ProcessPlan(
    int clientProcessIndex,
    int clientProcessCount,
    int clientCount,
    boolean verifies,
    boolean verifierIsReader,
    List<Reader> readers) {

  /** A reader other than the verifier. */
  record Reader(String name, ReaderGroup group) {}

  static ProcessPlan createPlan(
      Workload workload, boolean checksEnabled, int processIndex, int processCount) {
    List<ReaderGroup> all = new ArrayList<>();
    workload.readers().forEach(group -> all.addAll(Collections.nCopies(group.count(), group)));
    all.sort(Comparator.comparing(group -> !canVerify(group)));
    int verifierCount =
        checksEnabled ? (int) all.stream().filter(ProcessPlan::canVerify).count() : 0;
    int totalClientCount = workload.clients().count();
    int dedicatedCount =
        Math.min(workload.checks().verifiers(), Math.min(verifierCount, totalClientCount));
    if (dedicatedCount > 0 && dedicatedCount < processCount) {
      return planDedicatedVerifiers(
          all, totalClientCount, dedicatedCount, processIndex, processCount);
    }
    int clientProcessCount = Math.min(processCount, totalClientCount);
    if (verifierCount > 0) {
      clientProcessCount = Math.min(clientProcessCount, verifierCount);
    }
    int clientCount =
        processIndex < clientProcessCount
            ? Math.ceilDiv(totalClientCount - processIndex, clientProcessCount)
            : 0;
    boolean verifierIsReader = clientCount > 0 && verifierCount > 0;
    int firstIndex = processIndex + (verifierIsReader ? processCount : 0);
    return new ProcessPlan(
        processIndex,
        clientProcessCount,
        clientCount,
        clientCount > 0,
        verifierIsReader,
        selectReaders(all, firstIndex, processCount));
  }

  private static ProcessPlan planDedicatedVerifiers(
      List<ReaderGroup> all,
      int totalClientCount,
      int verifierCount,
      int processIndex,
      int processCount) {
    int clientProcessCount = Math.min(processCount, totalClientCount);
    if (processIndex < verifierCount) {
      return new ProcessPlan(processIndex, clientProcessCount, 1, true, true, List.of());
    }
    // Clients are assigned from the last process backwards, because the first readers cost most.
    int otherCount = processCount - verifierCount;
    int rank = processCount - 1 - processIndex;
    int clientCount =
        Math.max(0, Math.ceilDiv(totalClientCount - verifierCount - rank, otherCount));
    return new ProcessPlan(
        verifierCount + rank,
        clientProcessCount,
        clientCount,
        false,
        false,
        selectReaders(all, processIndex, otherCount));
  }

  private static List<Reader> selectReaders(List<ReaderGroup> all, int firstIndex, int stride) {
    List<Reader> readers = new ArrayList<>();
    for (int index = firstIndex; index < all.size(); index += stride) {
      readers.add(new Reader(getReaderName(index), all.get(index)));
    }
    return readers;
  }

  static String getReaderName(int index) {
    return "reader-" + index;
  }

  private static boolean canVerify(ReaderGroup group) {
    return group.projection() == null && group.start() == Start.LATEST;
  }
}
