package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.plan.BucketChunks;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.RowCursor;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes bases from the older bases and the changes of one head. Blocks. */
record BaseBuilder(
    HistoryReader reader, RangeIndex index, ObjectNames names, long targetFileBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(BaseBuilder.class);

  /**
   * Returns {@code targets}, which are in different buckets, with new files. One with an unreadable
   * input that cannot be avoided is left out.
   */
  List<Base> writeBases(List<Base> targets) throws IOException {
    List<Base> bases = new ArrayList<>();
    BucketChunks.processChunks(
        targets,
        this::countInputRows,
        chunk -> {
          try {
            return tryWriteBases(chunk, bases);
          } catch (LostBaseException | UnreadableFileException e) {
            if (chunk.size() == 1) {
              reader.getStore().reportReadFailure(e);
              LOG.error(
                  "Bucket {} of table '{}' gets no new base: {}",
                  chunk.getFirst().bucket(),
                  index.getHead().table().name(),
                  e.getMessage());
            }
            return chunk.size() == 1;
          }
        });
    return bases;
  }

  private long countInputRows(Base target) {
    Base previous = findPreviousBase(target);
    return previous.countRows() + target.endOffset() - previous.endOffset();
  }

  private Base findPreviousBase(Base target) {
    return Objects.requireNonNullElse(
        index.findBase(target.bucket(), target.endOffset()),
        Base.of(target.bucket(), 0, 0, List.of()));
  }

  private boolean tryWriteBases(List<Base> chunk, List<Base> bases) throws IOException {
    SortedMap<Integer, Long> endOffsets = new TreeMap<>();
    SortedMap<Integer, RowBuffer> buffers = new TreeMap<>();
    for (Base target : chunk) {
      endOffsets.put(target.bucket(), target.endOffset());
      buffers.put(target.bucket(), new RowBuffer(target.bucket()));
    }
    try (RowCursor rows = index.openRows(index.getHead().table().schema(), endOffsets)) {
      if (chunk.size() == 1) {
        bases.add(writeBase(chunk.getFirst(), rows));
        return true;
      }
      for (long byteCount = 0; rows.next(); ) {
        byteCount += requireNonNull(buffers.get(rows.getBucket())).addRow(rows);
        if (byteCount > BucketChunks.MAX_BUFFER_BYTES) {
          return false;
        }
      }
    }
    for (Base target : chunk) {
      bases.add(writeBase(target, requireNonNull(buffers.get(target.bucket()))));
    }
    return true;
  }

  private Base writeBase(Base target, RowCursor rows) throws IOException {
    Schema schema = index.getHead().table().schema();
    var output = new BaseFiles.Output(index.getStore(), names, targetFileBytes);
    Base base =
        target
            .withFiles(
                BaseFiles.writeFiles(schema, target.bucket(), target.endOffset(), rows, output))
            .withDropVersion(DroppedCellRemover.findDropVersion(schema));
    Base previous = findPreviousBase(target);
    checkState(
        Math.abs(base.countRows() - previous.countRows())
            <= base.endOffset() - previous.endOffset(),
        "bucket %s has %s rows at offset %s, but had %s at offset %s",
        base.bucket(),
        base.countRows(),
        base.endOffset(),
        previous.countRows(),
        previous.endOffset());
    return base;
  }
}
