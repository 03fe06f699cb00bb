package io.lodestar.server.bucket.idempotency;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.Entries;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of entries and states up to format version 5 into an {@link IdempotencyTable}.
 * They have no creation time, only the <em>stamp</em> of their last use, which bounds it.
 */
public final class LegacyKeyReader {
  /** Resolves the key blocks that a state names. */
  public interface BlockSource {
    /** Returns null if the block has expired since the state was written. */
    byte @Nullable [] findBlock(long number);
  }

  private static final int BLOCK_FORMAT_VERSION = 1;

  /** The last index of a block, and whether it is full. */
  private static final int UNUSED_BLOCK_HEADER_BYTES = Long.BYTES + 1;

  private record StoredKey(long index, KeyResult result) {}

  private final IdempotencyTable table;
  private final BlockSource blocks;

  /** The keys of a state, until {@link #finishState} knows their greatest stamp. */
  private List<StoredKey> storedKeys = new ArrayList<>(0);

  private long maxStamp = Long.MIN_VALUE;
  private boolean lacksBlocks;

  LegacyKeyReader(IdempotencyTable table, BlockSource blocks) {
    this.table = table;
    this.blocks = blocks;
  }

  static IntStream listRecordKinds() {
    return IntStream.of(
        Entries.LEGACY_KEY_RESULT,
        Entries.LEGACY_KEY_RENEWAL,
        Entries.LEGACY_KEY_EXPIRY,
        Entries.LEGACY_KEY_CLOCK,
        Entries.LEGACY_KEY_HORIZON,
        Entries.LEGACY_KEY_AGE_RESTART);
  }

  /**
   * Applies the rest of a session record with a fingerprint, and its result. Only entries up to
   * format version 2 lack the result.
   */
  public void applySessionRecord(
      long id, long stamp, long fingerprint, ByteReader input, AppliedEntry entry) {
    input.readVarLong();
    if (input.readVarLong() == 0) {
      addKey(entry.getIndex(), KeyResult.readLogged(id, fingerprint, input, entry), stamp);
    } else {
      forgetKey(stamp);
    }
  }

  /** Keeps a key that a release before 0.3.0 stored, under another id, from applying again. */
  public void forgetKey(long stamp) {
    table.raiseHorizon(toMaxCreationMillis(stamp));
  }

  /** Reads the fields of keys that a state of format version 4 or 5 has among those of sessions. */
  public void readKeyAges(ByteReader input, int stateVersion) {
    maxStamp = input.readLong();
    if (stateVersion == 5) {
      input.readVarLong();
      input.skip(Long.BYTES);
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        input.readVarLong();
        input.readVarLong();
        input.skip(Long.BYTES);
      }
      input.skip(Long.BYTES * input.readCount());
    }
    input.readVarLong();
  }

  /**
   * Fills the table, once the state's sessions are read.
   *
   * @param stampFloor at least the stamp of every expired key, and the time of the last loss
   * @param mayLackKeys whether that loss was recent
   */
  public void finishState(long stampFloor, long committedIndex, boolean mayLackKeys) {
    for (StoredKey key : storedKeys) {
      addKey(key.index(), key.result(), maxStamp);
      table.sealFullSegment(IdempotencyTable.MAX_SEGMENT_BYTES);
    }
    storedKeys = List.of();
    table.setCommittedIndex(committedIndex);
    table.raiseHorizon(
        toMaxCreationMillis(mayLackKeys ? stampFloor : Math.min(stampFloor, maxStamp)));
    if (lacksBlocks) {
      table.raiseHorizon(toMaxCreationMillis(maxStamp));
    }
  }

  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    switch (kind) {
      case Entries.LEGACY_KEY_RESULT, Entries.LEGACY_KEY_RENEWAL -> {
        long stamp = input.readLong();
        KeyResult result = KeyResult.read(input);
        // A renewal without a result follows its key's original write.
        if (kind == Entries.LEGACY_KEY_RESULT || result.status() != null) {
          addKey(entry.getIndex(), result, stamp);
        }
      }
      case Entries.LEGACY_KEY_EXPIRY -> {
        // The keys stay, but a replica that starts from a later state lacks them.
        input.readVarLong();
        table.raiseHorizon(toMaxCreationMillis(input.readLong()));
      }
      case Entries.LEGACY_KEY_CLOCK, Entries.LEGACY_KEY_HORIZON -> input.readVarLong();
      default ->
          checkState(
              kind == Entries.LEGACY_KEY_AGE_RESTART, "keys have no record of kind %s", kind);
    }
  }

  /** Reads the blocks with which a state of format version 4 or 5 starts. */
  void readTable(ByteReader input, int stateVersion) {
    if (stateVersion < 4) {
      return;
    }
    for (long number : KeyManifest.read(input).numbers()) {
      byte[] block = blocks.findBlock(number);
      if (block == null) {
        lacksBlocks = true;
      } else {
        readBlock(new ByteReader(block));
      }
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      readBlock(new ByteReader(input.readSizedBytes()));
    }
    input.readVarInt();
    long firstIndex = input.readVarLong();
    storedKeys.removeIf(key -> key.index() < firstIndex);
  }

  private void readBlock(ByteReader block) {
    int version = block.readByte();
    if (version != BLOCK_FORMAT_VERSION) {
      throw new MalformedDataException(
          "key block format version "
              + version
              + " is not supported; expected "
              + BLOCK_FORMAT_VERSION);
    }
    block.skip(Integer.BYTES);
    long firstIndex = block.readLong();
    block.skip(UNUSED_BLOCK_HEADER_BYTES);
    while (block.hasRemaining()) {
      storedKeys.add(new StoredKey(firstIndex + block.readVarLong(), KeyResult.read(block)));
    }
  }

  /** Releases before 0.3.0 have odd fingerprints, and ids that no request has any longer. */
  private void addKey(long index, KeyResult result, long stamp) {
    if (result.fingerprint() % 2 == 0) {
      table.addKey(index, result, KeyIdentity.UNTIMED, toMaxCreationMillis(stamp));
    } else {
      forgetKey(stamp);
    }
  }

  private static long toMaxCreationMillis(long stampMicros) {
    return Math.max(0, TimeUnit.MICROSECONDS.toMillis(stampMicros) + KeyIdentity.MAX_LEAD_MILLIS);
  }
}
