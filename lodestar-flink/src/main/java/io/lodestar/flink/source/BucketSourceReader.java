package io.lodestar.flink.source;

import io.lodestar.flink.source.FetchedBatch.Element;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.flink.api.connector.source.SourceOutput;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.connector.base.source.reader.SingleThreadMultiplexSourceReaderBase;
import org.apache.flink.connector.base.source.reader.splitreader.SplitReader;
import org.apache.flink.table.data.RowData;

/** Emits fetched rows on the task thread, and advances the positions that checkpoints store. */
final class BucketSourceReader
    extends SingleThreadMultiplexSourceReaderBase<
        Element, RowData, BucketSplit, BucketSourceReader.SplitState> {

  static final class SplitState {
    private final BucketSplit split;
    private long position;

    private SplitState(BucketSplit split) {
      this.split = split;
      position = split.position();
    }
  }

  BucketSourceReader(
      Supplier<SplitReader<Element, BucketSplit>> fetchers, SourceReaderContext context) {
    super(fetchers, BucketSourceReader::emitElement, context.getConfiguration(), context);
  }

  /** No checkpoint falls between the two images of an update, because one call emits both. */
  private static void emitElement(Element element, SourceOutput<RowData> output, SplitState state) {
    if (element.before() != null) {
      output.collect(element.before(), element.timestampMillis());
    }
    output.collect(element.row(), element.timestampMillis());
    state.position = element.offset() + 1;
  }

  @Override
  protected SplitState initializedState(BucketSplit split) {
    return new SplitState(split);
  }

  @Override
  protected BucketSplit toSplitType(String splitId, SplitState state) {
    return state.split.withPosition(state.position);
  }

  @Override
  protected void onSplitFinished(Map<String, SplitState> finishedSplits) {}
}
