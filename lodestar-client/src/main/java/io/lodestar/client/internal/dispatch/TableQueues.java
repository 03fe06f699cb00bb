package io.lodestar.client.internal.dispatch;

import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The queues of one table's buckets, each created on first use. */
final class TableQueues {
  private final Dispatcher dispatcher;
  private final TableContext table;
  private final @Nullable WriteQueue[] writeQueues;
  private final @Nullable LookupQueue[] lookupQueues;
  private final Map<Integer, KeyedWriteQueue> keyedQueues = new HashMap<>();
  private RowReader reader;

  TableQueues(Dispatcher dispatcher, TableContext table) {
    this.dispatcher = dispatcher;
    this.table = table;
    writeQueues = new WriteQueue[table.getInfo().bucketCount()];
    lookupQueues = new LookupQueue[writeQueues.length];
    reader = new RowReader(table.getInfo().schema());
  }

  boolean isDropped() {
    return table.getFailure() != null;
  }

  /** Adds a request to its bucket's queue, and returns that queue. */
  BucketQueue add(Request request) {
    if (request instanceof WriteRequest write && write.idempotencyKey != null) {
      KeyedWriteQueue queue =
          keyedQueues.computeIfAbsent(
              write.bucket, unused -> new KeyedWriteQueue(dispatcher, write));
      queue.add(write);
      return queue;
    }
    if (request instanceof WriteRequest write) {
      WriteQueue queue = writeQueues[write.bucket];
      if (queue == null) {
        queue = new WriteQueue(dispatcher, write);
        writeQueues[write.bucket] = queue;
      }
      queue.add(write);
      return queue;
    }
    Lookup lookup = (Lookup) request;
    LookupQueue queue = lookupQueues[lookup.bucket];
    if (queue == null) {
      queue = new LookupQueue(dispatcher, this, lookup);
      lookupQueues[lookup.bucket] = queue;
    }
    queue.add(lookup);
    return queue;
  }

  /** Returns the shared flyweight, for the newest known schema. */
  RowReader getReader() {
    Schema schema = table.getInfo().schema();
    if (reader.getSchema().getColumnCount() != schema.getColumnCount()) {
      reader = new RowReader(schema);
    }
    return reader;
  }
}
