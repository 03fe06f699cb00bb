package io.lodestar.history.maintenance;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.BucketChunks;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BaseWriter;
import io.lodestar.parquet.FileSummary;
import io.lodestar.parquet.RowCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes a base at the tiered offset of each of {@code buckets}. */
public record BaseTask(TableInfo table, long stamp, List<Integer> buckets, long targetFileBytes)
    implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    var names = new ObjectNames(stamp, seed);
    List<Base> bases = new ArrayList<>();
    BucketChunks.processChunks(
        buckets,
        bucket -> BasePolicy.countInputRows(index.getHead(), bucket),
        chunk -> tryWriteBases(index, chunk, names, bases));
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
    try (AsOfReader rows = index.openRows(head.table().schema(), endOffsets)) {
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
    TableStore store = index.getStore();
    Frontier tiered = index.getHead().tiered();
    long endOffset = tiered.offsets()[bucket];
    List<Base.BaseFile> files = new ArrayList<>();
    for (boolean hasRow = rows.next(); hasRow; ) {
      String name = names.newBaseName();
      long startOffset = files.isEmpty() ? 0 : files.getLast().endOffset();
      try (OutputStream output = store.getBlobStore().create(store.getBlobName(name));
          var writer = new BaseWriter(index.getHead().table().schema(), output)) {
        writer.beginBucket(bucket, startOffset);
        do {
          writer.append(rows);
          hasRow = rows.next();
        } while (hasRow && writer.getLength() < targetFileBytes);
        long fileEndOffset = hasRow ? rows.getVersion() : endOffset;
        writer.endBucket(fileEndOffset);
        FileSummary summary = writer.finish();
        files.add(
            new Base.BaseFile(
                name, summary.length(), summary.rowCount(), startOffset, fileEndOffset));
      }
    }
    return new Base(bucket, endOffset, tiered.timestamps()[bucket], 0, files);
  }
}
