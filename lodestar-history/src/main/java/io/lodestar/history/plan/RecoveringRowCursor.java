package io.lodestar.history.plan;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BaseFallback;
import io.lodestar.parquet.BucketHistory;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.RowCursor;
import io.lodestar.parquet.UnreadableFileException;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of some buckets as of their end offsets. If a base is unreadable, it reports that, and
 * continues at the next version from an older base.
 */
final class RecoveringRowCursor implements RowCursor {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveringRowCursor.class);

  private final RangeIndex index;
  private final Schema schema;
  private final Map<Integer, Long> endOffsets;
  private final BaseFallback fallback;
  private final List<BucketHistory> histories = new ArrayList<>();

  /** The least version that has not been returned, for each bucket but the current one. */
  private final Int2LongOpenHashMap nextVersions = new Int2LongOpenHashMap();

  private AsOfReader rows;
  private int bucket = -1;
  private long version;

  RecoveringRowCursor(
      RangeIndex index, Schema schema, Map<Integer, Long> endOffsets, BaseFallback fallback) {
    this.index = index;
    this.schema = schema;
    this.endOffsets = endOffsets;
    this.fallback = fallback;
    rows = openRemainingRows();
  }

  @Override
  public boolean next() throws IOException {
    while (true) {
      try {
        if (!rows.next()) {
          return false;
        }
        if (rows.getBucket() != bucket) {
          nextVersions.put(bucket, version + 1);
          bucket = rows.getBucket();
        }
        version = rows.getVersion();
        return true;
      } catch (UnreadableFileException e) {
        avoidBase(e);
      }
    }
  }

  @Override
  public int getBucket() {
    return bucket;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public long getTimestampMicros() {
    return rows.getTimestampMicros();
  }

  @Override
  public byte[] getArray() {
    return rows.getArray();
  }

  @Override
  public int getKeyOffset() {
    return rows.getKeyOffset();
  }

  @Override
  public int getKeyLength() {
    return rows.getKeyLength();
  }

  @Override
  public int getValueOffset() {
    return rows.getValueOffset();
  }

  @Override
  public int getValueLength() {
    return rows.getValueLength();
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private void avoidBase(UnreadableFileException failure) throws IOException {
    BucketHistory history = BaseFallback.findOwner(failure, histories);
    if (history == null) {
      throw failure;
    }
    if (history.baseEndOffset() == index.getHead().earliestOffsets()[history.bucket()]) {
      throw new LostBaseException(failure);
    }
    LOG.warn("Replaying the changelog instead of a base: {}", failure.getMessage());
    fallback.excludeBase(history.bucket(), history.baseEndOffset());
    index
        .getStore()
        .reportUnreadableBases(ImmutableSortedMap.of(history.bucket(), history.baseEndOffset()));
    nextVersions.put(bucket, version + 1);
    rows.close();
    rows = openRemainingRows();
  }

  private AsOfReader openRemainingRows() {
    Map<Integer, Long> unreadableBases = fallback.getUnreadableBases();
    histories.clear();
    for (Map.Entry<Integer, Long> entry : endOffsets.entrySet()) {
      BucketHistory history = index.findHistory(entry.getKey(), entry.getValue(), unreadableBases);
      histories.add(history.withStartVersion(nextVersions.get(history.bucket())));
    }
    return new AsOfReader(index.createOpener(), schema, histories);
  }
}
