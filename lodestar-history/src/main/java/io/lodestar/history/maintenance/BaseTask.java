package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BaseWriter;
import io.lodestar.parquet.FileSummary;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Writes a base at the tiered offset of each of {@code buckets}. */
public record BaseTask(TableInfo table, long stamp, List<Integer> buckets, long targetFileBytes)
    implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    var names = new ObjectNames(stamp, seed);
    List<Base> bases = new ArrayList<>();
    for (int bucket : buckets) {
      bases.add(writeBase(index, bucket, names));
    }
    return new Result(List.of(), bases);
  }

  private Base writeBase(RangeIndex index, int bucket, ObjectNames names) throws IOException {
    Schema schema = index.getHead().table().schema();
    TableStore store = index.getStore();
    Frontier tiered = index.getHead().tiered();
    long endOffset = tiered.offsets()[bucket];
    List<Base.BaseFile> files = new ArrayList<>();
    try (AsOfReader rows = index.openRows(schema, bucket, endOffset)) {
      for (boolean hasRow = rows.next(); hasRow; ) {
        String name = names.newBaseName();
        long startOffset = files.isEmpty() ? 0 : files.getLast().endOffset();
        try (OutputStream output = store.getBlobStore().create(store.getBlobName(name));
            var writer = new BaseWriter(schema, output)) {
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
    }
    return new Base(bucket, endOffset, tiered.timestamps()[bucket], 0, files);
  }
}
