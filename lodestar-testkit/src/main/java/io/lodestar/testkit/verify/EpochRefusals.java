package io.lodestar.testkit.verify;

import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Event.DeclaredLoss;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.Event.TieredOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides whether a declared loss justifies the failure of a read at a new epoch. */
final class EpochRefusals {
  private static final Pattern REFUSAL =
      Pattern.compile(
          "bucket (?<bucket>\\d+) "
              + Failure.NEW_EPOCH_MESSAGE
              + ".*? from offset (?<start>\\d+) .*? at offset (?<position>\\d+)");

  /** Each bucket's highest tiered offset that was recorded before the loss. */
  private final Map<Integer, Long> tieredOffsets = new HashMap<>();

  private long lossNanos = Long.MAX_VALUE;

  EpochRefusals(List<Event> events) {
    for (Event event : events) {
      if (event instanceof TieredOffset sample) {
        tieredOffsets.merge(sample.bucket(), sample.offset(), Math::max);
      } else if (event instanceof DeclaredLoss loss) {
        lossNanos = loss.startNanos();
        break;
      }
    }
  }

  /** The epoch must start at or after the tiered offset, and below the reader's position. */
  boolean isJustified(Failure failure) {
    Matcher matcher = REFUSAL.matcher(failure.message());
    if (failure.endNanos() <= lossNanos || !matcher.find()) {
      return false;
    }
    long epochStartOffset = Long.parseLong(matcher.group("start"));
    // Tiered offsets are sampled only for the recorded table.
    long tieredOffset =
        failure.client().equals(Failure.REUSED_NAME_CLIENT)
            ? 0
            : tieredOffsets.getOrDefault(Integer.parseInt(matcher.group("bucket")), 0L);
    return tieredOffset <= epochStartOffset
        && epochStartOffset < Long.parseLong(matcher.group("position"));
  }
}
