package io.lodestar.modeltest.model;

import java.util.List;

/** The result of a transaction. Only an applied one has {@code results}, and no failed index. */
public record TransactionVerdict(String status, Integer failedIndex, List<Outcome> results) {
  public static TransactionVerdict ofApplied(List<Outcome> results) {
    return new TransactionVerdict("applied", null, results);
  }

  public static TransactionVerdict ofFailure(String status, int failedIndex) {
    return new TransactionVerdict(status, failedIndex, List.of());
  }
}
