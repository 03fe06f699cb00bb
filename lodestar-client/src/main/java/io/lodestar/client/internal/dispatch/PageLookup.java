package io.lodestar.client.internal.dispatch;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.RowPage;
import io.lodestar.client.StoredRow;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.LookupRequests;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads one page of the rows of a bucket key. */
public final class PageLookup extends Lookup {
  private final byte[] afterKey;
  private final int maxRowCount;
  private final CompletableFuture<RowPage> future;

  public PageLookup(
      TableContext table,
      byte[] bucketKey,
      byte[] afterKey,
      int maxRowCount,
      CompletableFuture<RowPage> future) {
    super(table, bucketKey);
    checkArgument(
        afterKey.length == 0
            || Arrays.equals(
                bucketKey,
                0,
                bucketKey.length,
                afterKey,
                0,
                Math.min(afterKey.length, bucketKey.length)),
        "the key to continue after has another bucket key");
    checkArgument(maxRowCount > 0, "the row limit is %s; expected at least 1", maxRowCount);
    this.afterKey = afterKey;
    this.maxRowCount = maxRowCount;
    this.future = future;
  }

  @Override
  int getCreditCost() {
    return CreditRequest.getPageLookupCost(payload, afterKey);
  }

  @Override
  void encode(ByteWriter frame, long tag, long groupId, int schemaId, int timeoutMillis) {
    LookupRequests.writePrefixLookup(
        frame, tag, groupId, schemaId, timeoutMillis, payload, afterKey, maxRowCount);
  }

  void complete(RowReader reader, List<Responses.VersionedRow> rows, boolean hasMore) {
    if (!markCompleted()) {
      return;
    }
    try {
      future.complete(decodePage(reader, rows, hasMore));
    } catch (RuntimeException e) {
      deliverFailure(
          new LodestarException(ErrorCode.INTERNAL, "a page of rows cannot be decoded: " + e, e));
    }
  }

  private RowPage decodePage(RowReader reader, List<Responses.VersionedRow> rows, boolean hasMore) {
    List<StoredRow> decoded = new ArrayList<>(rows.size());
    for (Responses.VersionedRow row : rows) {
      decoded.add(
          new StoredRow(Row.copyOf(reader.wrap(row.key(), row.value())), bucket, row.version()));
    }
    Schema schema = reader.getSchema();
    int[] keyColumns =
        IntStream.range(0, schema.getKeyColumnCount()).map(schema::getKeyColumn).toArray();
    return new RowPage(decoded, hasMore ? Row.copyOf(reader, keyColumns) : null);
  }

  @Override
  void deliverFailure(LodestarException failure) {
    future.completeExceptionally(failure);
  }
}
