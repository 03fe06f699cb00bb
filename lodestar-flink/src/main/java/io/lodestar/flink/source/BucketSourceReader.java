package io.lodestar.flink.source;

import static java.util.Objects.requireNonNull;

import io.lodestar.flink.ProgressMarkers;
import io.lodestar.flink.source.FetchedBatch.Element;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SourceOutput;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.connector.base.source.reader.RecordEmitter;
import org.apache.flink.connector.base.source.reader.SingleThreadMultiplexSourceReaderBase;
import org.apache.flink.connector.base.source.reader.splitreader.SplitReader;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** Emits fetched rows on the task thread, and advances the positions that checkpoints store. */
final class BucketSourceReader
    extends SingleThreadMultiplexSourceReaderBase<
        Element, RowData, BucketSplit, BucketSourceReader.SplitState> {

  static final class SplitState {
    private final BucketSplit split;
    private int epoch;
    private int term;
    private long position;

    private SplitState(BucketSplit split) {
      this.split = split;
      epoch = split.epoch();
      term = split.term();
      position = split.position();
    }
  }

  static final class Emitter implements RecordEmitter<Element, RowData, SplitState> {
    private final @Nullable EventTimeWatermarks watermarks;
    private final boolean followsChanges;
    private @Nullable ReaderOutput<RowData> mainOutput;
    private final CompletableFuture<RetractionRules> rules = new CompletableFuture<>();

    Emitter(@Nullable EventTimeWatermarks watermarks, boolean followsChanges) {
      this.watermarks = watermarks;
      this.followsChanges = followsChanges;
      if (!followsChanges) {
        rules.complete(RetractionRules.NONE);
      }
    }

    /**
     * No checkpoint or marker falls between the two images of an update, because one call emits
     * both.
     */
    @Override
    public void emitRecord(Element element, SourceOutput<RowData> output, SplitState state) {
      RowData row = element.row();
      boolean isUnseen = element.previousOffset() < state.split.startOffset();
      if (element.before() != null) {
        if (rules.join().admitRetraction(isUnseen)) {

          emitRetraction(element.before(), isUnseen, element.timestampMillis(), output);
        } else {
          row.setRowKind(RowKind.INSERT);
        }
      }
      if (row.getRowKind() != RowKind.DELETE) {
        emitRow(row, element.timestampMillis(), output);
      } else if (rules.join().admitRetraction(isUnseen)) {
        emitRetraction(row, isUnseen, element.timestampMillis(), output);
      }
      state.epoch = element.epoch();
      state.term = element.term();
      state.position = element.offset() + 1;
    }

    void endRound() {
      requireNonNull(watermarks).endRound(requireNonNull(mainOutput));
    }

    private void emitRetraction(
        RowData row, boolean isUnseen, long changeMillis, SourceOutput<RowData> output) {
      if (isUnseen && rules.join().insertsUnseen()) {
        RowKind kind = row.getRowKind();
        row.setRowKind(RowKind.INSERT);
        emitRow(row, changeMillis, output);
        row.setRowKind(kind);
      }
      emitRow(row, changeMillis, output);
    }

    private void emitRow(RowData row, long changeMillis, SourceOutput<RowData> output) {
      output.collect(
          row,
          watermarks == null
              ? changeMillis
              : watermarks.observeRow(row, changeMillis, requireNonNull(mainOutput)));
    }
  }

  private static final long MARKER_INTERVAL_MILLIS = 50;

  /** A busy reader polls once per record, which is too often to read the clock. */
  private static final int POLLS_PER_CLOCK_READ = 64;

  private final Emitter emitter;
  private final boolean emitsProgressMarkers;
  private final LongSupplier clock = ProgressMarkers.createClock();
  private final @Nullable SourceTask task;
  private long nextMarkerMillis;
  private int pollCount;

  /** Never completes. It is null unless this subtask is idle because it has no bucket. */
  private @Nullable CompletableFuture<Void> idleAvailability;

  BucketSourceReader(
      Supplier<SplitReader<Element, BucketSplit>> fetchers,
      Emitter emitter,
      boolean emitsProgressMarkers,
      SourceReaderContext context) {
    super(fetchers, emitter, context.getConfiguration(), context);
    this.emitter = emitter;
    this.emitsProgressMarkers = emitsProgressMarkers;
    task = SourceTask.findTask(context).orElse(null);
    if (task != null) {
      task.addDrainListener(this::emitMaxWatermark);
    }
  }

  /** This event follows the assignment. */
  @Override
  public void notifyNoMoreSplits() {
    context.sendSourceEventToCoordinator(new BucketEnumerator.SplitsReceived());
    super.notifyNoMoreSplits();
  }

  @Override
  public void handleSourceEvents(SourceEvent event) {
    emitter.rules.complete((RetractionRules) event);
  }

  /** Restored splits must not be read before the enumerator's rules have arrived. */
  @Override
  public CompletableFuture<Void> isAvailable() {
    if (idleAvailability != null) {
      return idleAvailability;
    }
    return emitter.rules.isDone() ? super.isAvailable() : CompletableFuture.allOf(emitter.rules);
  }

  /** An idle reader is polled too, because its fetcher keeps delivering empty batches. */
  @Override
  public InputStatus pollNext(ReaderOutput<RowData> output) throws Exception {
    if (!emitter.rules.isDone() || idleAvailability != null) {
      return InputStatus.NOTHING_AVAILABLE;
    }
    emitter.mainOutput = output;
    InputStatus status = super.pollNext(output);
    if (status == InputStatus.END_OF_INPUT && canBecomeIdle(output)) {
      // A finished subtask emits the maximum watermark, which takes effect once all others are
      // idle.
      output.markIdle();
      idleAvailability = new CompletableFuture<>();
      return InputStatus.NOTHING_AVAILABLE;
    }
    if (emitsProgressMarkers
        && (status == InputStatus.NOTHING_AVAILABLE || ++pollCount % POLLS_PER_CLOCK_READ == 0)) {
      long nowMillis = clock.getAsLong();
      if (nowMillis >= nextMarkerMillis) {
        nextMarkerMillis = nowMillis + MARKER_INTERVAL_MILLIS;
        output.emitWatermark(new Watermark(ProgressMarkers.toWatermark(nowMillis)));
      }
    }
    return status;
  }

  private boolean canBecomeIdle(ReaderOutput<RowData> output) {
    return emitter.followsChanges
        && (emitter.watermarks != null || (task != null && task.hasIdleTimeout(output)));
  }

  /** Flink discards its own maximum watermark if the output is idle. This one activates it. */
  private void emitMaxWatermark() {
    ReaderOutput<RowData> output = emitter.mainOutput;
    if (output != null && canBecomeIdle(output)) {
      output.emitWatermark(Watermark.MAX_WATERMARK);
    }
  }

  @Override
  protected SplitState initializedState(BucketSplit split) {
    return new SplitState(split);
  }

  @Override
  protected BucketSplit toSplitType(String splitId, SplitState state) {
    return state.split.withPosition(state.epoch, state.term, state.position);
  }

  @Override
  protected void onSplitFinished(Map<String, SplitState> finishedSplits) {}
}
