package io.lodestar.client.internal.dispatch;

import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.LookupRequests;
import io.lodestar.core.row.RowReader;
import org.jspecify.annotations.Nullable;

/** Reads the row of one primary key. */
public final class KeyLookup extends Lookup {
  private final LookupCallback callback;

  public KeyLookup(TableContext table, byte[] key, LookupCallback callback) {
    super(table, key);
    this.callback = callback;
    trace = ClientTrace.createIfRequested(callback);
  }

  @Override
  int getCreditCost() {
    return CreditRequest.getKeyLookupCost(payload);
  }

  @Override
  void encode(ByteWriter frame, long tag, long groupId, int schemaId, int timeoutMillis) {
    LookupRequests.writeKeyLookup(frame, tag, groupId, schemaId, timeoutMillis, payload);
  }

  /** {@code row} is null if the key is absent. */
  void complete(@Nullable RowReader row, long version) {
    if (!markCompleted()) {
      return;
    }
    deliverTrace();
    try {
      if (row == null) {
        callback.onNoRow(bucket);
      } else {
        callback.onRow(row, bucket, version);
      }
    } catch (Throwable e) {
      logCallbackFailure(e);
    }
  }

  @Override
  void deliverFailure(LodestarException failure) {
    callback.onFailure(failure);
  }
}
