package io.lodestar.cli.cluster;

import com.google.common.collect.Multimaps;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossPlan.Action;
import io.lodestar.core.admin.LossPlan.BucketLoss;
import io.lodestar.core.admin.LossPlan.TransactionRange;
import java.io.PrintStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints the buckets of a {@link LossPlan} as results, and its summary on standard error. */
final class LossPlanPrinter {
  private LossPlanPrinter() {}

  static void printPlan(LossPlan plan, OutputOptions output) {
    if (!plan.buckets().isEmpty()) {
      printBuckets(plan, output);
    }
    PrintStream errors = output.getStreams().err();
    printCount(
        errors,
        plan,
        Action.CONTINUE,
        "continue from a surviving log or from history. Acknowledged writes beyond both history_end and committed_end may be lost. The changes from there to log_end take effect, even if their requests were refused.");
    printCount(
        errors,
        plan,
        Action.RESET,
        "have no surviving log, and are reset from history. Their writes from history_end on are lost.");
    printCount(
        errors, plan, Action.WAIT, "have lost their majority, and wait for an unreachable node.");
    if (!plan.transactionIds().isEmpty()) {
      errors.println("These transactions may apply only in part: " + plan.transactionIds());
    }
    if (!plan.transactionRanges().isEmpty()) {
      errors.println(
          "Finished transactions may lose their parts in those buckets. Their other parts remain, after review_from of the lines with the action 'review'.");
    }
    if (plan.losesControllerMajority()) {
      errors.println(
          "The controller loses its majority: changes to tables that no survivor has seen are undone.");
    }
    if (plan.discardedVersionCount() > 0) {
      errors.println(
          "The last %d changes to tables and placement are undone, with the writes that depend on them, because no running node has them in full."
              .formatted(plan.discardedVersionCount()));
    }
    if (!plan.unreachableNodeIds().isEmpty()) {
      errors.println(
          "Nodes %s do not answer either, so this plan is incomplete. Start them, or name them too if they are lost."
              .formatted(plan.unreachableNodeIds()));
    }
  }

  private static void printBuckets(LossPlan plan, OutputOptions output) {
    try (ResultPrinter printer =
        output.openPrinter(
            "table",
            "bucket",
            "action",
            "source_node",
            "history_end",
            "history_time",
            "committed_end",
            "log_end",
            "uncertain_changes",
            "review_from")) {
      for (BucketLoss bucket : plan.buckets()) {
        Long historyMicros = bucket.historyEndMicros();
        printer.print(
            bucket.table(),
            bucket.bucket(),
            bucket.action().name().toLowerCase(Locale.ROOT),
            bucket.sourceNodeId(),
            bucket.historyEndOffset(),
            historyMicros == null ? null : Instant.EPOCH.plus(historyMicros, ChronoUnit.MICROS),
            bucket.committedEndOffset(),
            bucket.logEndOffset(),
            bucket.uncertainChanges().stream().map(LossPlanPrinter::describeChange).toList(),
            null);
      }
      Multimaps.index(plan.transactionRanges(), TransactionRange::table)
          .asMap()
          .forEach(
              (table, ranges) ->
                  printer.print(
                      table,
                      null,
                      "review",
                      null,
                      null,
                      null,
                      null,
                      null,
                      List.of(),
                      formatStart(ranges)));
    }
  }

  /** Returns a position for {@code lodestar changes --from}. */
  private static String formatStart(Collection<TransactionRange> ranges) {
    return ranges.stream()
        .map(range -> range.bucket() + ":" + range.startOffset())
        .collect(Collectors.joining(",", "", ",table:" + ranges.iterator().next().tableUuid()));
  }

  private static Map<String, Object> describeChange(LossPlan.UncertainChange change) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("offset", change.offset());
    fields.put("type", change.type());
    fields.put("key", change.key());
    return fields;
  }

  private static void printCount(PrintStream errors, LossPlan plan, Action action, String text) {
    long count = plan.buckets().stream().filter(bucket -> bucket.action() == action).count();
    if (count > 0) {
      errors.println(count + " of the buckets " + text);
    }
  }
}
