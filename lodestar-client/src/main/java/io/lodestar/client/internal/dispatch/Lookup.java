package io.lodestar.client.internal.dispatch;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A read from one bucket's index. It has no effect, so any failure can be retried. */
abstract sealed class Lookup extends Request permits KeyLookup, PageLookup {
  /** The encoded key. */
  final byte[] payload;

  /** The queue that sent this lookup. */
  @Nullable LookupQueue queue;

  /** The answer to an earlier transmission can complete a lookup that is queued or in flight. */
  boolean completed;

  Lookup(TableContext table, byte[] key) {
    super(table, table.getInfo().getBucket(key, 0, key.length), key.length);
    payload = key;
  }

  final boolean wasSent() {
    return queue != null;
  }

  final LookupQueue getQueue() {
    return requireNonNull(queue);
  }

  /** Returns false if the lookup was completed already. */
  final boolean markCompleted() {
    boolean isFirst = !completed;
    completed = true;
    return isFirst;
  }

  abstract int getCreditCost();

  abstract void encode(ByteWriter frame, long tag, long groupId, int schemaId, int timeoutMillis);
}
