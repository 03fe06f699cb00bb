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
 * <p>A process can check its lookups only against the whole stream. So clients run only in
 * processes that get one of the workload's live readers of all columns, which doubles as that
 * process's verifier. A workload without such readers gets an extra verifier per process.
 */
record ProcessPlan(
    int clientProcessCount, int clientCount, boolean verifierIsReader, List<Reader> readers) {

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
    int clientProcessCount = Math.min(processCount, totalClientCount);
    if (verifierCount > 0) {
      clientProcessCount = Math.min(clientProcessCount, verifierCount);
    }
    int clientCount =
        processIndex < clientProcessCount
            ? Math.ceilDiv(totalClientCount - processIndex, clientProcessCount)
            : 0;
    boolean verifierIsReader = clientCount > 0 && verifierCount > 0;
    List<Reader> readers = new ArrayList<>();
    int firstIndex = processIndex + (verifierIsReader ? processCount : 0);
    for (int index = firstIndex; index < all.size(); index += processCount) {
      readers.add(new Reader(getReaderName(index), all.get(index)));
    }
    return new ProcessPlan(clientProcessCount, clientCount, verifierIsReader, readers);
  }

  static String getReaderName(int index) {
    return "reader-" + index;
  }

  private static boolean canVerify(ReaderGroup group) {
    return group.projection() == null && group.start() == Start.LATEST;
  }
}
