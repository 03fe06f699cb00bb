package io.lodestar.server.bucket.idempotency;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.AddressTable;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The committed idempotency keys of a bucket. Each use of a key appends a record, so the records
 * expire in their order, and a full block is stored once. It changes only through the log. See
 * journal/idempotency-keys.md.
 */
public final class IdempotencyTable {
  /** Holds 1,800 uses a second for the default retention. See {@code KeyExpiry}. */
  public static final int MAX_BYTES = 28 << 20;

  /** Blocks grow with the table, so that a state repeats only a small part of any table. */
  private static final int BLOCK_LENGTH_DIVISOR = 16;

  private static final int MIN_BLOCK_LENGTH = 96;
  private static final long NO_INDEX = -1;
  private static final int ORDINAL_MASK = (1 << (Integer.SIZE - 1 - KeyBlock.OFFSET_BITS)) - 1;
  private static final int OFFSET_MASK = (1 << KeyBlock.OFFSET_BITS) - 1;

  /** Sizes the address table's segments so that growing one does not stall the loop. */
  private static final long ADDRESS_TABLE_SCALE = 256 << 20;

  /** Receives the records of {@link #scanRecords}, and returns false to stop before this one. */
  private interface RecordVisitor {
    boolean visitRecord(int address, long index, KeyResult result);
  }

  private final List<KeyBlock> blocks = new ArrayList<>();

  /** Points at the newest record of each key. Null while there is none, to save its memory. */
  private @Nullable AddressTable addresses;

  private int firstOrdinal;

  /** The first record of the first block that has not expired. */
  private int headOffset = KeyBlock.HEADER_LENGTH;

  private long byteCount;

  /** The epoch in which the entry indexes are valid. */
  private int epoch;

  private long expiredIndex = NO_INDEX;

  List<KeyBlock> getBlocks() {
    return blocks;
  }

  public boolean isEmpty() {
    return blocks.isEmpty();
  }

  public long getByteCount() {
    return byteCount;
  }

  long getMemoryBytes() {
    return byteCount + (addresses == null ? 0 : addresses.getMemoryBytes());
  }

  /** Returns the index of the last entry that used a key, or 0. */
  public long getLastIndex() {
    return blocks.isEmpty() ? 0 : blocks.getLast().getLastIndex();
  }

  /** Returns whether every key in {@code block}, which may be of an earlier state, has expired. */
  boolean hasExpired(KeyBlock block) {
    return block.getEpoch() == epoch
        ? block.getLastIndex() <= expiredIndex
        : block.getEpoch() < epoch && expiredIndex != NO_INDEX;
  }

  public @Nullable KeyResult find(long id) {
    int slot = findSlot(id);
    return slot == AddressTable.NOT_FOUND
        ? null
        : readResult(requireNonNull(addresses).getAddress(computeHash(id), slot));
  }

  /** Records that the entry {@code index} used a key. */
  public void put(long index, KeyResult result) {
    if (blocks.isEmpty() || blocks.getLast().isFull()) {
      addBlock(new KeyBlock(epoch, index));
    }
    KeyBlock tail = blocks.getLast();
    int offset =
        tail.append(index, result, Math.max(MIN_BLOCK_LENGTH, byteCount / BLOCK_LENGTH_DIVISOR));
    byteCount += tail.getLength() - offset;
    link(result.id(), getAddress(blocks.size() - 1, offset));
  }

  /** Returns the entry index of the oldest record's {@code count}-th successor, or of the last. */
  public long findIndexAfter(int count) {
    int[] remainingCount = {count};
    int address = scanRecords((_, _, _) -> remainingCount[0]-- > 0);
    return address == 0
        ? getLastIndex()
        : getBlock(address).readIndex(getBlock(address).openRecords(address & OFFSET_MASK));
  }

  /**
   * Lists up to {@code maxCount} keys that pass {@code idFilter}, and that no entry after {@code
   * lastIndex} has used.
   */
  public List<KeyResult> listKeys(long lastIndex, LongPredicate idFilter, int maxCount) {
    List<KeyResult> keys = new ArrayList<>();
    int unused =
        scanRecords(
            (address, index, result) -> {
              if (index <= lastIndex
                  && idFilter.test(result.id())
                  && isNewest(result.id(), address)) {
                keys.add(result);
              }
              return index <= lastIndex && keys.size() < maxCount;
            });
    return keys;
  }

  /** Forgets the keys that no entry after {@code lastIndex} has used. */
  public void expire(long lastIndex) {
    expiredIndex = Math.max(expiredIndex, lastIndex);
    int headAddress =
        scanRecords(
            (address, index, result) -> {
              if (index <= lastIndex) {
                unlink(result.id(), address);
              }
              return index <= lastIndex;
            });
    if (headAddress == 0) {
      removeAll();
      return;
    }
    List<KeyBlock> expired = blocks.subList(0, getBlockIndex(headAddress));
    byteCount -= expired.stream().mapToLong(KeyBlock::getLength).sum();
    firstOrdinal += expired.size();
    expired.clear();
    headOffset = headAddress & OFFSET_MASK;
  }

  /**
   * Starts an epoch whose entry indexes may repeat earlier ones.
   *
   * @param mapper returns the result that a key keeps, or null to forget the key
   * @param committedIndex the last entry of the old epoch that is known to be committed
   */
  public void startEpoch(
      int newEpoch, long index, long committedIndex, UnaryOperator<@Nullable KeyResult> mapper) {
    List<KeyResult> kept = new ArrayList<>();
    int unused =
        scanRecords(
            (address, oldIndex, result) -> {
              if (isNewest(result.id(), address)) {
                KeyResult mapped =
                    mapper.apply(oldIndex <= committedIndex ? result.markCommitted() : result);
                if (mapped != null) {
                  kept.add(mapped.markCommitted());
                }
              }
              return true;
            });
    removeAll();
    epoch = newEpoch;
    expiredIndex = NO_INDEX;
    kept.forEach(result -> put(index, result));
  }

  /** Leaves the blocks up to {@code durableNumber} in the store, and includes the others. */
  public void write(long durableNumber, ByteWriter output) {
    var numbers = new LongArrayList();
    for (KeyBlock block : blocks) {
      if (block.number == KeyBlock.NOT_STORED || block.number > durableNumber) {
        break;
      }
      numbers.add(block.number);
    }
    writeBlocks(new KeyManifest(numbers), blocks.subList(numbers.size(), blocks.size()), output);
    output.writeVarInt(epoch);
    output.writeVarLong(expiredIndex - NO_INDEX);
  }

  /** Copies the blocks with which an encoded table starts, and includes those that it names. */
  public static void includeBlocks(
      ByteReader input, KeyStore.BlockSource source, ByteWriter output) {
    writeBlocks(KeyManifest.EMPTY, readBlocks(input, source), output);
  }

  public static IdempotencyTable read(ByteReader input, KeyStore.BlockSource source) {
    var table = new IdempotencyTable();
    readBlocks(input, source).forEach(table::addBlock);
    table.epoch = input.readVarInt();
    table.expiredIndex = input.readVarLong() + NO_INDEX;
    int unused =
        table.scanRecords(
            (address, _, result) -> {
              table.link(result.id(), address);
              return true;
            });
    table.expire(table.expiredIndex);
    return table;
  }

  private static void writeBlocks(
      KeyManifest manifest, List<KeyBlock> included, ByteWriter output) {
    manifest.write(output);
    output.writeVarInt(included.size());
    included.forEach(block -> output.writeSizedBytes(block.getArray(), 0, block.getLength()));
  }

  private static List<KeyBlock> readBlocks(ByteReader input, KeyStore.BlockSource source) {
    List<KeyBlock> result = new ArrayList<>(source.listBlocks(KeyManifest.read(input)));
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      result.add(new KeyBlock(input.readSizedBytes(), KeyBlock.NOT_STORED));
    }
    return result;
  }

  /** Visits the records, oldest first. Returns the address at which it stopped, or else 0. */
  private int scanRecords(RecordVisitor visitor) {
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      KeyBlock block = blocks.get(blockIndex);
      ByteReader records = block.openRecords(blockIndex == 0 ? headOffset : KeyBlock.HEADER_LENGTH);
      while (records.hasRemaining()) {
        int address = getAddress(blockIndex, records.getPosition());
        if (!visitor.visitRecord(address, block.readIndex(records), KeyResult.read(records))) {
          return address;
        }
      }
    }
    return 0;
  }

  private void addBlock(KeyBlock block) {
    blocks.add(block);
    byteCount += block.getLength();
  }

  private void removeAll() {
    blocks.clear();
    addresses = null;
    headOffset = KeyBlock.HEADER_LENGTH;
    byteCount = 0;
  }

  private void link(long id, int address) {
    if (addresses == null) {
      addresses = new AddressTable(ADDRESS_TABLE_SCALE);
    }
    AddressTable table = addresses;
    int slot = findSlot(id);
    if (slot == AddressTable.NOT_FOUND) {
      table.addEntry(computeHash(id), address);
    } else {
      table.setAddress(computeHash(id), slot, address);
    }
  }

  private void unlink(long id, int address) {
    if (isNewest(id, address)) {
      requireNonNull(addresses).removeSlot(computeHash(id), findSlot(id));
    }
  }

  private boolean isNewest(long id, int address) {
    return requireNonNull(addresses).getAddress(computeHash(id), findSlot(id)) == address;
  }

  private int findSlot(long id) {
    if (addresses == null) {
      return AddressTable.NOT_FOUND;
    }
    int hash = computeHash(id);
    int slot = addresses.findFirstSlot(hash);
    while (slot != AddressTable.NOT_FOUND
        && readResult(addresses.getAddress(hash, slot)).id() != id) {
      slot = addresses.findNextSlot(hash, slot);
    }
    return slot;
  }

  private KeyResult readResult(int address) {
    ByteReader records = getBlock(address).openRecords(address & OFFSET_MASK);
    records.readVarLong();
    return KeyResult.read(records);
  }

  private KeyBlock getBlock(int address) {
    return blocks.get(getBlockIndex(address));
  }

  private int getBlockIndex(int address) {
    return ((address >>> KeyBlock.OFFSET_BITS) - firstOrdinal) & ORDINAL_MASK;
  }

  /** No address is 0, because no record starts within a header. */
  private int getAddress(int blockIndex, int offset) {
    return ((firstOrdinal + blockIndex) & ORDINAL_MASK) << KeyBlock.OFFSET_BITS | offset;
  }

  private static int computeHash(long id) {
    return (int) HashCommon.murmurHash3(id);
  }
}
