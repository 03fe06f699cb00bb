package io.lodestar.testkit.verify;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Event.Delivery;
import io.lodestar.testkit.event.Event.ProjectedDelivery;
import io.lodestar.testkit.event.Event.StreamFinished;
import io.lodestar.testkit.event.Event.StreamOpened;
import io.lodestar.testkit.event.Item;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.ProjectedRow;
import io.lodestar.testkit.event.StreamQuery;
import io.lodestar.testkit.event.StreamedChange;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks where each stream starts and ends, and that it delivers the changelog in between. */
final class StreamChecker {
  private record OpenStream(StreamOpened opened, Map<Integer, Long> positions) {}

  /** The inclusive bounds of a stream's first offset. */
  private record StartRange(long lowest, long highest) {}

  private final FinalChangelog changelog;
  private final Schema schema;
  private final TimeChecker times;
  private final Report report;
  private final Map<Long, OpenStream> streams = new HashMap<>();

  /** The exclusive end of what all processes of the named reader have printed, by bucket. */
  private final Map<Integer, Long> namedReaderEnds = new HashMap<>();

  StreamChecker(FinalChangelog changelog, Schema schema, TimeChecker times, Report report) {
    this.changelog = changelog;
    this.schema = schema;
    this.times = times;
    this.report = report;
  }

  void addStream(StreamOpened opened) {
    streams.put(opened.streamId(), new OpenStream(opened, new HashMap<>()));
  }

  void checkDelivery(Delivery delivery) {
    OpenStream stream = requireNonNull(streams.get(delivery.streamId()));
    StreamedChange change = delivery.change();
    checkPosition(stream, change.bucket(), change.offset(), delivery);
    StreamedChange expected = changelog.getBucket(change.bucket()).findChange(change.offset());
    if (!change.equals(expected)) {
      reportContent(stream, delivery, expected);
    }
  }

  void checkDelivery(ProjectedDelivery delivery) {
    OpenStream stream = requireNonNull(streams.get(delivery.streamId()));
    checkPosition(stream, delivery.bucket(), delivery.offset(), delivery);
    report.incrementCount("projected changes: " + stream.opened().client());
    StreamedChange expected = changelog.getBucket(delivery.bucket()).findChange(delivery.offset());
    if (expected == null
        || expected.timestampMicros() != delivery.timestampMicros()
        || !Objects.equals(projectImage(stream, expected.before()), delivery.before())
        || !Objects.equals(projectImage(stream, expected.after()), delivery.after())) {
      reportContent(stream, delivery, expected);
    }
  }

  void checkEnd(StreamFinished finished) {
    OpenStream stream = requireNonNull(streams.get(finished.streamId()));
    for (int bucket = 0; bucket < changelog.getBucketCount(); bucket++) {
      StartRange range = findStartRange(stream.opened(), bucket);
      long required = changelog.getBucket(bucket).getMinEndOffset(stream.opened().startNanos());
      if (range != null
          && (stream.opened().query().follows()
              || stream.positions().getOrDefault(bucket, range.highest()) < required)) {
        report.addViolation(
            Violation.Rule.STREAM_END,
            "%s ended at %s, but bucket %s had reached %s",
            stream.opened(),
            stream.positions(),
            bucket,
            required);
      }
    }
  }

  private void checkPosition(OpenStream stream, int bucket, long offset, Event delivery) {
    StreamOpened opened = stream.opened();
    report.incrementCount("changes read: " + opened.client());
    Long position = stream.positions().put(bucket, offset + 1);
    if (position == null) {
      StartRange range = findStartRange(opened, bucket);
      if (range == null || offset < range.lowest() || offset > range.highest()) {
        report.addViolation(
            Violation.Rule.STREAM_START, "%s starts with %s, outside %s", opened, delivery, range);
      }
    } else if (position != offset) {
      report.addViolation(
          Violation.Rule.STREAM_ORDER,
          "%s expected offset %s, but got %s",
          opened,
          position,
          delivery);
    }
    if (opened.query().start() == StreamQuery.Start.NAMED_READER) {
      namedReaderEnds.merge(bucket, offset + 1, Math::max);
    }
  }

  private @Nullable ProjectedRow projectImage(OpenStream stream, @Nullable Item item) {
    return item == null
        ? null
        : ProjectedRow.selectColumns(
            ItemRows.toRow(schema, item), requireNonNull(stream.opened().query().columns()));
  }

  private void reportContent(OpenStream stream, Event delivery, @Nullable StreamedChange expected) {
    report.addViolation(
        Violation.Rule.STREAM_CONTENT,
        "%s got %s, but the changelog has %s",
        stream.opened(),
        delivery,
        expected);
  }

  /** Returns null if the stream does not read the bucket. */
  private @Nullable StartRange findStartRange(StreamOpened opened, int bucket) {
    BucketLog log = changelog.getBucket(bucket);
    StreamQuery query = opened.query();
    long minEndOffset = log.getMinEndOffset(opened.startNanos());
    return switch (query.start()) {
      case EARLIEST -> new StartRange(0, 0);
      case LATEST -> new StartRange(minEndOffset, log.getMaxEndOffset(opened.endNanos()));
      case NAMED_READER -> new StartRange(0, namedReaderEnds.getOrDefault(bucket, 0L));
      case OFFSETS -> {
        Long offset = query.offsets().get(bucket);
        yield offset == null ? null : new StartRange(offset, offset);
      }
      case TIME -> {
        // Without a change at or after the time, the stream starts at the current end.
        long offset = times.resolveTime(log, query.timeMicros() - 1, opened);
        yield new StartRange(Math.min(offset, minEndOffset), offset);
      }
    };
  }
}
