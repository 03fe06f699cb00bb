package io.lodestar.client.internal.dispatch;

import io.lodestar.client.LodestarException;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.RequestTags;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.row.RowReader;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/** The unsent lookups of one bucket. A sent lookup belongs to its link until it is answered. */
final class LookupQueue extends BucketQueue {
  private static final int MAX_WINDOW = 2048;
  private static final int MIN_WINDOW = 8;

  private final TableQueues owner;
  private final ArrayDeque<Lookup> unsent = new ArrayDeque<>(4);
  private int inFlightCount;
  private int window = MAX_WINDOW;

  /** The schema id of a leader that lacks the client's newest columns, else 0. */
  private int leaderSchemaId;

  LookupQueue(Dispatcher dispatcher, TableQueues owner, Lookup first) {
    super(dispatcher, first.table, first.bucket);
    this.owner = owner;
  }

  void add(Lookup lookup) {
    unsent.addLast(lookup);
  }

  @Override
  boolean isEmpty() {
    return unsent.isEmpty() && inFlightCount == 0;
  }

  @Override
  boolean hasInFlightRequests() {
    return inFlightCount > 0;
  }

  @Override
  boolean canSend() {
    return !unsent.isEmpty() && inFlightCount < window;
  }

  @Override
  RequestKind getKind() {
    return RequestKind.LOOKUP;
  }

  @Override
  int countUnsentCost(int maxBytes) {
    int cost = 0;
    for (Iterator<Lookup> lookups = unsent.iterator(); cost < maxBytes && lookups.hasNext(); ) {
      cost += lookups.next().getCreditCost();
    }
    return cost;
  }

  @Override
  void encodeRequests(ShardLink target, LinkCredit credit, RequestFrames frames) {
    int schemaId = leaderSchemaId != 0 ? leaderSchemaId : table.getInfo().schema().getId();
    while (canSend()
        && frames.hasSpace(RequestKind.LOOKUP)
        && credit.canConsume(unsent.getFirst().getCreditCost())) {
      Lookup lookup = unsent.removeFirst();
      if (lookup.completed) {
        dispatcher.release(lookup);
        continue;
      }
      inFlightCount++;
      credit.consume(lookup.getCreditCost());
      lookup.queue = this;
      lookup.encode(
          frames.getLookupFrame(),
          RequestTags.markTraced(
              target.registerLookup(lookup), lookup.recordTransmission(frames.getSendNanos())),
          groupId,
          schemaId,
          lookup.getServerTimeoutMillis(frames.getSendNanos()));
      frames.recordLookup(lookup);
    }
  }

  /** Completes the lookup, unless the row has a column that the client does not know yet. */
  void deliverRow(KeyLookup lookup, long version, byte[] frame, int valueOffset) {
    RowReader reader = owner.getReader();
    if (!hasUnknownColumns(reader, frame, valueOffset)) {
      reader.wrapKey(lookup.payload, 0, lookup.payload.length);
      reader.wrapValue(frame, valueOffset);
      lookup.complete(reader, version);
      reader.releaseArrays();
    }
  }

  void deliverPage(PageLookup lookup, List<Responses.VersionedRow> rows, boolean hasMore) {
    RowReader reader = owner.getReader();
    if (rows.stream().noneMatch(row -> hasUnknownColumns(reader, row.value(), 0))) {
      lookup.complete(reader, rows, hasMore);
      reader.releaseArrays();
    }
  }

  /** Follows the delivery of the answer to a lookup's latest transmission. */
  void finishTransmission(Lookup lookup) {
    if (!lookup.completed) {
      // The row has a column that was added meanwhile. The next transmission fetches it.
      requeue(lookup);
      requestSend();
      return;
    }
    inFlightCount--;
    window = Math.min(MAX_WINDOW, window + 2);
    recordSuccess();
    dispatcher.release(lookup);
    requestSend();
  }

  void handleRefusal(
      ShardLink source, Lookup lookup, Refusal refusal, long detail, String message) {
    LodestarException permanentFailure = toPermanentFailure(lookup, refusal, message);
    if (permanentFailure != null) {
      failInFlight(lookup, permanentFailure);
      return;
    }
    requeue(lookup);
    if (reconcileSchema(refusal, detail, message)) {
      requestSend();
    } else if (source.equals(link)) {
      handleRefusal(source, refusal, detail, message);
    } else {
      requestSend();
    }
  }

  /** Takes back a lookup that was sent. */
  void requeue(Lookup lookup) {
    inFlightCount--;
    unsent.addFirst(lookup);
  }

  void failInFlight(Lookup lookup, LodestarException failure) {
    inFlightCount--;
    fail(lookup, failure);
    requestSend();
  }

  @Override
  void rewind() {
    window = MIN_WINDOW;
  }

  @Override
  void tick(long nowNanos) {
    // Retried lookups are out of deadline order, so the whole queue is checked.
    for (int remaining = unsent.size(); remaining > 0; remaining--) {
      Lookup lookup = unsent.removeFirst();
      if (lookup.completed) {
        dispatcher.release(lookup);
      } else if (lookup.wasSent()
          ? lookup.isExpired(nowNanos)
          : isTooLateToSend(lookup, nowNanos)) {
        fail(lookup, getTimeoutException(lookup, nowNanos));
      } else {
        unsent.addLast(lookup);
      }
    }
  }

  @Override
  void failAll(LodestarException failure) {
    while (!unsent.isEmpty()) {
      fail(unsent.removeFirst(), failure);
    }
  }

  /** Returns whether the leader's schema merely has more or fewer columns than the lookup's. */
  private boolean reconcileSchema(Refusal refusal, long detail, String message) {
    if (refusal == Refusal.SCHEMA_OUTDATED) {
      leaderSchemaId = 0;
      return table.getDefinition().applyChanges(detail, message);
    }
    if (refusal == Refusal.SCHEMA_MISMATCH && table.getInfo().schema().hasPrefix((int) detail)) {
      leaderSchemaId = (int) detail;
      return true;
    }
    return false;
  }

  private void fail(Lookup lookup, LodestarException failure) {
    if (lookup.markCompleted()) {
      lookup.fail(failure);
    }
    dispatcher.release(lookup);
  }

  private static boolean hasUnknownColumns(RowReader reader, byte[] value, int offset) {
    return Bytes.getVarInt(value, offset) > reader.getSchema().getValueColumnCount();
  }
}
