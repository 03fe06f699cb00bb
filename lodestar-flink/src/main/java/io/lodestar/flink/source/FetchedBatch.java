package io.lodestar.flink.source;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.flink.connector.base.source.reader.RecordsWithSplitIds;
import org.apache.flink.table.data.RowData;
import org.jspecify.annotations.Nullable;

/** Decoded rows and changes on their way from the fetcher thread to the task thread. */
final class FetchedBatch implements RecordsWithSplitIds<FetchedBatch.Element> {
  /**
   * A snapshot row or a change.
   *
   * @param offset the row's version, or the change's offset
   * @param previousOffset the version that an update or delete retracts
   * @param before the before-image of an update, which is emitted together with {@code row}
   */
  record Element(
      int bucket,
      int epoch,
      int term,
      long offset,
      long previousOffset,
      long timestampMillis,
      @Nullable RowData before,
      RowData row) {}

  private final List<Element> elements = new ArrayList<>();
  private final Set<String> finishedSplitIds = new HashSet<>();
  private boolean endsRound;
  private int nextIndex;
  private int currentBucket = -1;

  private final Runnable roundListener;

  /** {@code roundListener} runs on the task thread, after the elements of a round's last batch. */
  FetchedBatch(Runnable roundListener) {
    this.roundListener = roundListener;
  }

  /** Makes this the last batch of a {@linkplain CatchUpDetector round}. */
  void endRound() {
    endsRound = true;
  }

  @Override
  public void recycle() {
    if (endsRound) {
      roundListener.run();
    }
  }

  void addElement(Element element) {
    elements.add(element);
  }

  int getElementCount() {
    return elements.size();
  }

  @Override
  public @Nullable String nextSplit() {
    if (nextIndex == elements.size()) {
      return null;
    }
    currentBucket = elements.get(nextIndex).bucket();
    return BucketSplit.formatSplitId(currentBucket);
  }

  @Override
  public @Nullable Element nextRecordFromSplit() {
    boolean continuesRun =
        nextIndex < elements.size() && elements.get(nextIndex).bucket() == currentBucket;
    return continuesRun ? elements.get(nextIndex++) : null;
  }

  @Override
  public Set<String> finishedSplits() {
    return finishedSplitIds;
  }
}
