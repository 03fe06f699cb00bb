package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.plan.BucketChunks;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.RowCursor;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a base at the tiered offset of each of {@code buckets}. A bucket with an unreadable file
 * that cannot be avoided is left out, so that it does not hold up the others.
 */
public record BaseTask(TableInfo table, long stamp, List<Integer> buckets, long targetFileBytes)
    implements MaintenanceTask {
  private static final Logger LOG = LoggerFactory.getLogger(BaseTask.class);

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    var names = new ObjectNames(stamp, seed);
    List<Base> bases = new ArrayList<>();
    BucketChunks.processChunks(
        buckets,
        bucket -> BasePolicy.countInputRows(index.getHead(), bucket),
        chunk -> {
          try {
            return tryWriteBases(index, chunk, names, bases);
          } catch (LostBaseException | UnreadableFileException e) {
            if (chunk.size() == 1) {
              reader.getStore().reportReadFailure(e);
              LOG.error(
                  "Bucket {} of table '{}' gets no new base: {}",
                  chunk.getFirst(),
                  table.name(),
                  e.getMessage());
            }
            return chunk.size() == 1;
          }
        });
    return new Result(List.of(), bases);
  }

  private boolean tryWriteBases(
      RangeIndex index, List<Integer> chunk, ObjectNames names, List<Base> bases)
      throws IOException {
    Head head = index.getHead();
    SortedMap<Integer, Long> endOffsets = new TreeMap<>();
    SortedMap<Integer, RowBuffer> buffers = new TreeMap<>();
    for (int bucket : chunk) {
      endOffsets.put(bucket, head.tiered().offsets()[bucket]);
      buffers.put(bucket, new RowBuffer(bucket));
    }
    try (RowCursor rows = index.openRows(head.table().schema(), endOffsets)) {
      if (chunk.size() == 1) {
        bases.add(writeBase(index, chunk.getFirst(), rows, names));
        return true;
      }
      for (long byteCount = 0; rows.next(); ) {
        byteCount += requireNonNull(buffers.get(rows.getBucket())).addRow(rows);
        if (byteCount > BucketChunks.MAX_BUFFER_BYTES) {
          return false;
        }
      }
    }
    for (RowBuffer buffer : buffers.values()) {
      bases.add(writeBase(index, buffer.getBucket(), buffer, names));
    }
    return true;
  }

  private Base writeBase(RangeIndex index, int bucket, RowCursor rows, ObjectNames names)
      throws IOException {

    Frontier tiered = index.getHead().tiered();
    long endOffset = tiered.offsets()[bucket];
    var output = new BaseFiles.Output(index.getStore(), names, targetFileBytes);
    List<Base.BaseFile> files =
        BaseFiles.writeFiles(index.getHead().table().schema(), bucket, endOffset, rows, output);
    Base base = Base.of(bucket, endOffset, tiered.timestamps()[bucket], files);
    BaseSummary previous = index.getHead().baseSummaries().get(bucket);
    checkState(
        Math.abs(base.countRows() - previous.rowCount()) <= endOffset - previous.endOffset(),
        "bucket %s has %s rows at offset %s, but had %s at offset %s",
        bucket,
        base.countRows(),
        endOffset,
        previous.rowCount(),
        previous.endOffset());
    return base;
  }
}
