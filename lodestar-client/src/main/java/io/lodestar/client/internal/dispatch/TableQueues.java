package io.lodestar.client.internal.dispatch;

import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import org.jspecify.annotations.Nullable;

/** The queues of one table's buckets, each created on first use. */
final class TableQueues {
  private final Dispatcher dispatcher;
  private final TableContext table;
  private final @Nullable WriteQueue[] writeQueues;
  private final @Nullable LookupQueue[] lookupQueues;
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
    if (request instanceof WriteRequest write) {
      WriteQueue queue = write.idempotencyKey == null ? writeQueues[write.bucket] : null;
      if (queue == null) {
        queue = dispatcher.newWriteQueue(write);
        if (!queue.idempotent) {
          writeQueues[write.bucket] = queue;
        }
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
