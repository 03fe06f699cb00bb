package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.bucket.idempotency.IdempotencyTable;
import io.lodestar.server.bucket.idempotency.KeyExporter;
import io.lodestar.server.bucket.idempotency.KeyPages;
import io.lodestar.server.bucket.idempotency.KeyStore;
import io.lodestar.server.replication.StateMachine;
import io.lodestar.storage.index.BucketIndex;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a replica's {@link LogState} is durable: with the index, at the start of the log, and in
 * the key pages that both name. It loads the state, and converts the snapshots that peers exchange.
 */
final class StateStore {
  private static final Logger LOG = LoggerFactory.getLogger(StateStore.class);

  private final BucketContext context;
  private final long groupId;
  private final KeyPages keyPages;
  private final KeyStore keyStore;
  private final KeyExporter keyExporter;

  /** The last entry that a restart need not replay. */
  private long flushedIndex;

  StateStore(BucketContext context, long groupId) {
    this.context = context;
    this.groupId = groupId;
    keyPages = new KeyPages(context.loop(), context.wal(), groupId);
    keyStore =
        new KeyStore(
            context.loop(),
            keyPages,
            context.keyBudget(),
            TimeUnit.MICROSECONDS.toNanos(context.sessionTimeoutMicros()),
            new IdempotencyTable(_ -> null));
    keyExporter = new KeyExporter(context.loop(), keyPages, context.keyBudget());
  }

  /**
   * Returns false if {@code encodedState}, which may be empty, names a page that the disk has lost.
   */
  static boolean hasKeyPages(BucketContext context, long groupId, byte[] encodedState) {
    return new KeyPages(context.loop(), context.wal(), groupId)
        .hasPages(LogState.readManifest(encodedState));
  }

  KeyStore getKeyStore() {
    return keyStore;
  }

  long getFlushedIndex() {
    return flushedIndex;
  }

  /** Returns the state of the last flush. An index whose state names lost keys is cleared. */
  StoredState loadState(BucketIndex index) {
    byte[] encoded = index.getDurableState();
    if (encoded != null && !keyPages.hasPages(LogState.readManifest(encoded))) {
      LOG.error(
          "The index of bucket {} names lost idempotency keys and will be rebuilt",
          GroupIds.format(groupId));
      index.clear();
      // Until the next flush, a restart would accept the old state if the lost numbers were reused.
      keyStore.setSuspended(true);
      index.requestFlush();
      encoded = null;
    }
    StoredState stored =
        encoded == null
            ? StoredState.ofEmptyBucket()
            : StoredState.decode(encoded, keyPages::findCachedPage);
    activateState(stored.logState());
    flushedIndex = stored.logState().getPosition().index();
    return stored;
  }

  void recordFlush(byte[] durableState) {
    flushedIndex = LogState.readPosition(new ByteReader(durableState)).index();
    keyStore.setSuspended(false);
  }

  /** See {@link StateMachine#exportSnapshot}. */
  byte @Nullable [] exportSnapshot(byte[] stored) {
    if (LogState.readManifest(stored).numbers().isEmpty()) {
      return stored;
    }
    LogState exported = decodeState(stored);
    return keyExporter.tryIncludePages(exported.getKeys()) ? exported.capture().get() : null;
  }

  /** Returns the state that replaces the current one. See {@link StateMachine#installSnapshot}. */
  LogState installSnapshot(long index, byte[] payload) {
    LogState state = index == 0 ? new LogState() : decodeState(payload);
    activateState(state);
    flushedIndex = Math.min(flushedIndex, index);
    return state;
  }

  void close() {
    keyStore.close();
    keyExporter.close();
  }

  private LogState decodeState(byte[] encoded) {
    return LogState.read(new ByteReader(encoded), keyPages::findCachedPage);
  }

  private void activateState(LogState state) {
    state.getSessions().restartTimeouts(context.loop().getNanoTime());
    keyStore.replaceTable(state.getKeys());
  }
}
