package io.lodestar.server.controller;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.controller.ControllerState.CompletedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/** The last requests that the controller has applied, oldest first, to answer their retries. */
final class CompletedRequests {
  private static final int MAX_REQUEST_COUNT = 128;

  /** Every snapshot repeats the results, and one of the widest tables takes 400 kB there. */
  private static final long MAX_RESULT_BYTES = 8 << 20;

  private final List<CompletedRequest> requests = new ArrayList<>();

  Optional<CompletedRequest> findRequest(UUID requestId) {
    return requests.stream().filter(request -> request.requestId().equals(requestId)).findAny();
  }

  List<CompletedRequest> listRequests() {
    return List.copyOf(requests);
  }

  void removeLastIf(Predicate<CompletedRequest> condition) {
    if (!requests.isEmpty() && condition.test(requests.getLast())) {
      requests.removeLast();
    }
  }

  void addRequest(CompletedRequest added) {
    requests.add(added);
    if (requests.size() > MAX_REQUEST_COUNT) {
      requests.removeFirst();
    }
    long resultBytes = 0;
    for (int index = requests.size() - 1; index >= 0; index--) {
      CompletedRequest request = requests.get(index);
      TableInfo table = request.table();
      if (table != null) {
        resultBytes += MetadataLimits.estimateHeapBytes(table);
        if (resultBytes > MAX_RESULT_BYTES) {
          requests.set(
              index,
              new CompletedRequest(request.requestId(), request.subject(), null, table.id()));
        }
      }
    }
  }
}
