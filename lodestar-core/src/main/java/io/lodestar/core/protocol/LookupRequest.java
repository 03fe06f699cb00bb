package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.LookupRequests.PageRange;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One decoded request of a {@link FrameType#LOOKUP} frame.
 *
 * @param page null for a key; otherwise {@code key} is a bucket key
 */
public record LookupRequest(
    long tag,
    long groupId,
    int schemaId,
    int timeoutMillis,
    byte[] key,
    @Nullable PageRange page,
    long arrivalNanos) {
  public static LookupRequest read(ByteReader input, long arrivalNanos) {
    int kind = input.readByte();
    if (kind != LookupRequests.KEY && kind != LookupRequests.PREFIX) {
      throw new MalformedDataException("unknown lookup kind " + kind);
    }
    return new LookupRequest(
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt(),
        input.readVarInt(),
        input.readSizedBytes(),
        kind == LookupRequests.PREFIX
            ? new PageRange(input.readSizedBytes(), input.readVarInt())
            : null,
        arrivalNanos);
  }

  /** Returns the credit that the request takes. */
  public int getCost() {
    return page == null
        ? CreditRequest.getKeyLookupCost(key)
        : CreditRequest.getPageLookupCost(key, page.afterKey());
  }

  public long getDeadlineNanos() {
    return arrivalNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }
}
