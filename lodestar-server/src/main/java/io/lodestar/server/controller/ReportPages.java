package io.lodestar.server.controller;

import io.lodestar.server.controller.ControllerRpcs.FullReport;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Transfers a node's report in pages of leaders, since all of them can exceed a frame. */
public final class ReportPages {
  private static final int MAX_LEADER_COUNT = 100_000;

  public record Request(long minGroupId) {}

  private ReportPages() {}

  public static FullReport selectPage(FullReport full, Request request) {
    return new FullReport(
        full.report(),
        full.leaders().stream()
            .filter(leader -> leader.groupId() >= request.minGroupId())
            .sorted(Comparator.comparingLong(LeaderReport::groupId))
            .limit(MAX_LEADER_COUNT)
            .toList());
  }

  public static CompletableFuture<FullReport> fetchReport(
      Function<Request, CompletableFuture<FullReport>> pageSource) {
    return fetchRemainingPages(pageSource, new ArrayList<>());
  }

  private static CompletableFuture<FullReport> fetchRemainingPages(
      Function<Request, CompletableFuture<FullReport>> pageSource, List<LeaderReport> leaders) {
    return pageSource
        .apply(new Request(leaders.isEmpty() ? Long.MIN_VALUE : leaders.getLast().groupId() + 1))
        .thenCompose(
            page -> {
              leaders.addAll(page.leaders());
              return page.leaders().size() < MAX_LEADER_COUNT
                  ? CompletableFuture.completedFuture(new FullReport(page.report(), leaders))
                  : fetchRemainingPages(pageSource, leaders);
            });
  }
}
