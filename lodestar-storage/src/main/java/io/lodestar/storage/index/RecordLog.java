package io.lodestar.storage.index;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.TreeMultiset;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Allocates cache records by appending to large chunks, which are freed oldest first. Dirty records
 * belong to a generation, the writes between two flushes. Their chunks become evictable once that
 * generation is durable.
 *
 * <p>Records that are unlikely to be read again are <em>transient</em>. They have chunks of their
 * own, which are freed before all others.
 *
 * <p>A <em>survivor</em> is a flushed record that eviction has moved once without making it dirty.
 * Its chunk keeps the runs that store it from being superseded.
 */
final class RecordLog {
  /** A chunk and the length of its records. */
  static final class Chunk {
    final int id;
    final byte[] array;
    final boolean isTransient;
    int length;

    /** The generation of the newest dirty record. */
    long generation = -1;

    /** The next record that eviction examines. */
    int scanOffset;

    /** In a chunk of survivors, a generation before that of each record's flush; otherwise -1. */
    long survivorFloorGeneration = -1;

    /** In a chunk of survivors, the {@link #freedChunkCount} at which eviction reaches it. */
    long dueChunkCount;

    Chunk(int id, byte[] array, boolean isTransient) {
      this.id = id;
      this.array = array;
      this.isTransient = isTransient;
    }

    boolean holdsSurvivors() {
      return survivorFloorGeneration >= 0;
    }

    /** Returns whether the live records may become survivors, since their flush is known. */
    boolean holdsFlushedRecords() {
      return generation >= 0 && !isTransient;
    }

    boolean hasSpace(int recordLength) {
      return Math.max(recordLength, RecordMemory.TOUCHED_LENGTH + 1) <= array.length - length;
    }
  }

  /** The chunks of the transient records, or those of all others. */
  private static final class ChunkQueue {
    final ArrayDeque<Chunk> dirtyChunks = new ArrayDeque<>();
    final ArrayDeque<Chunk> evictableChunks = new ArrayDeque<>();
    Chunk dirtyTail = NO_CHUNK;
    Chunk cleanTail = NO_CHUNK;
    long dirtyEndPosition;

    ChunkQueue(long startPosition) {
      dirtyEndPosition = startPosition;
    }
  }

  /** The ends of the dirty records at one moment. */
  record DirtyEnd(long position, long transientPosition) {
    /** Returns whether the record at {@code dirtyPosition} is dirty and was appended later. */
    boolean precedes(long dirtyPosition) {
      return dirtyPosition
          >= (dirtyPosition < TRANSIENT_START_POSITION ? position : transientPosition);
    }
  }

  private static final long TRANSIENT_START_POSITION = 1L << 62;
  private static final long CLEAN_POSITION = Long.MIN_VALUE;
  private static final long SURVIVOR_POSITION = Long.MIN_VALUE / 2;

  private static final int MIN_CHUNK_SIZE = 4 << 10;
  private static final int MAX_CHUNK_SIZE = 16 << 20;
  private static final int MIN_CHUNK_COUNT = 64;

  /** With its object header, a chunk then fills whole regions of the garbage collector. */
  private static final int ARRAY_HEADER_ALLOWANCE = 64;

  /** Zeroing a larger chunk would stall the loop, so the next one is allocated in advance. */
  private static final int MIN_PREALLOCATED_LENGTH = 1 << 20;

  private static final int MAX_PREALLOCATED_COUNT = 3;

  private static final byte[] NO_ARRAY = new byte[0];
  private static final Chunk NO_CHUNK = new Chunk(0, NO_ARRAY, /* isTransient= */ false);

  private final Executor executor;
  private final int chunkLength;

  /** Covers the swings of eviction, so that a cache of constant size allocates nothing. */
  private final long maxRecycledCount;

  private final BitSet usedChunkIds = new BitSet();
  private final ChunkQueue mainQueue = new ChunkQueue(0);
  private final ChunkQueue transientQueue = new ChunkQueue(TRANSIENT_START_POSITION);

  /** Oldest first. They queue apart, since they need not wait for a flush if memory is short. */
  private final ArrayDeque<Chunk> survivorChunks = new ArrayDeque<>();

  private Chunk survivorTail = NO_CHUNK;
  private final ArrayDeque<byte[]> recycledArrays = new ArrayDeque<>();
  private final Queue<byte[]> preallocatedArrays = new ConcurrentLinkedQueue<>();

  /** The oldest generation that each cursor is still copying. */
  private final TreeMultiset<Long> pinnedGenerations = TreeMultiset.create();

  /** By chunk id, the position of the chunk in the order of dirty records. */
  private long[] chunkPositions = new long[1];

  private RecordMemory memory;
  private long usedBytes;

  /** Excludes the transient chunks. */
  private long freedChunkCount;

  /** The arrays that are in {@link #preallocatedArrays} or on their way there. */
  private int preallocatedCount;

  private long activeGeneration = 1;
  private long durableGeneration;

  /** Only transient chunks hold dirty records of this generation or an earlier one. */
  private long freedGeneration;

  private boolean hasNewCleanRecord;

  RecordLog(long capacityBytes, Executor executor) {
    this.executor = executor;
    int chunkSize =
        Integer.highestOneBit(
            Math.clamp(capacityBytes / MIN_CHUNK_COUNT, MIN_CHUNK_SIZE, MAX_CHUNK_SIZE));
    chunkLength = chunkSize - ARRAY_HEADER_ALLOWANCE;
    maxRecycledCount = Math.max(MAX_PREALLOCATED_COUNT, capacityBytes / 16 / chunkSize);
    int offsetBitCount = Integer.numberOfTrailingZeros(chunkSize) - RecordLayout.ALIGNMENT_SHIFT;
    // Chunk 0 stays empty, so that no address is zero.
    memory = new RecordMemory(new byte[][] {NO_ARRAY}, offsetBitCount);
    usedChunkIds.set(0);
  }

  RecordMemory getMemory() {
    return memory;
  }

  int getChunkLength() {
    return chunkLength;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  long getActiveGeneration() {
    return activeGeneration;
  }

  /** Returns the last generation whose flush stored none of the records of the main queue. */
  long getSupersededGeneration() {
    return survivorChunks.isEmpty()
        ? freedGeneration
        : survivorChunks.getFirst().survivorFloorGeneration;
  }

  DirtyEnd getDirtyEnd() {
    return new DirtyEnd(mainQueue.dirtyEndPosition, transientQueue.dirtyEndPosition);
  }

  /**
   * Returns the end position before a record was appended, or a negative value if it was not dirty.
   */
  long getDirtyPosition(int address) {
    return chunkPositions[memory.getChunkId(address)] + memory.getOffset(address);
  }

  /** Returns whether a record came from {@link #allocateClean}, so that any run may store it. */
  boolean isClean(int address) {
    return chunkPositions[memory.getChunkId(address)] == CLEAN_POSITION;
  }

  int allocateDirty(int length, boolean isTransient) {
    ChunkQueue queue = getQueue(isTransient);
    Chunk tail = queue.dirtyTail;
    if (!tail.hasSpace(length)) {
      if (tail.length > 0) {
        (tail.generation > durableGeneration ? queue.dirtyChunks : queue.evictableChunks).add(tail);
      }
      tail = createChunk(length, isTransient);
      queue.dirtyTail = tail;
      chunkPositions[tail.id] = queue.dirtyEndPosition;
    }
    tail.generation = activeGeneration;
    queue.dirtyEndPosition += length;
    return allocate(tail, length);
  }

  int allocateClean(int length, boolean isTransient) {
    ChunkQueue queue = getQueue(isTransient);
    if (!queue.cleanTail.hasSpace(length)) {
      if (queue.cleanTail.length > 0) {
        queue.evictableChunks.add(queue.cleanTail);
      }
      queue.cleanTail = createChunk(length, isTransient);
      chunkPositions[queue.cleanTail.id] = CLEAN_POSITION;
    }
    hasNewCleanRecord |= !isTransient;
    return allocate(queue.cleanTail, length);
  }

  /** The record must come from a chunk that {@link Chunk#holdsFlushedRecords}. */
  int allocateSurvivor(int length) {
    if (!survivorTail.hasSpace(length)) {
      survivorTail = createChunk(length, /* isTransient= */ false);
      survivorTail.survivorFloorGeneration = freedGeneration;
      // Puts have a whole cycle of the log to replace the survivors.
      survivorTail.dueChunkCount = freedChunkCount + usedBytes / chunkLength;
      chunkPositions[survivorTail.id] = SURVIVOR_POSITION;
      survivorChunks.add(survivorTail);
    }
    return allocate(survivorTail, length);
  }

  /** Starts a new generation. The previous one must be durable. */
  void freezeGeneration() {
    checkState(
        durableGeneration == activeGeneration - 1,
        "activeGeneration=%s is frozen at durableGeneration=%s",
        activeGeneration,
        durableGeneration);
    activeGeneration++;
    // The last records of a warm-up would otherwise stay clean forever.
    if (!hasNewCleanRecord && mainQueue.cleanTail.length > 0) {
      mainQueue.evictableChunks.add(mainQueue.cleanTail);
      mainQueue.cleanTail = NO_CHUNK;
    }
    hasNewCleanRecord = false;
  }

  void markFrozenGenerationDurable() {
    durableGeneration = activeGeneration - 1;
    for (ChunkQueue queue : List.of(mainQueue, transientQueue)) {
      while (!queue.dirtyChunks.isEmpty()
          && queue.dirtyChunks.getFirst().generation <= durableGeneration) {
        queue.evictableChunks.add(queue.dirtyChunks.removeFirst());
      }
    }
  }

  /** Keeps the arrays of the dirty records from being reused until {@link #unpinGeneration}. */
  long pinDirtyGenerations() {
    pinnedGenerations.add(durableGeneration + 1);
    return durableGeneration + 1;
  }

  void unpinGeneration(long generation) {
    pinnedGenerations.remove(generation);
  }

  @Nullable Chunk getNextEvictableChunk() {
    Chunk next = getQueue(!transientQueue.evictableChunks.isEmpty()).evictableChunks.peekFirst();
    Chunk survivors = survivorChunks.peekFirst();
    boolean areSurvivorsNext =
        survivors != null
            && (next == null || (!next.isTransient && survivors.dueChunkCount <= freedChunkCount));
    return areSurvivorsNext ? survivors : next;
  }

  /** Frees an evictable chunk, none of whose records may be in the address table. */
  void freeChunk(Chunk chunk) {
    ArrayDeque<Chunk> queue =
        chunk.holdsSurvivors() ? survivorChunks : getQueue(chunk.isTransient).evictableChunks;
    checkState(
        chunk.equals(queue.removeFirst()), "chunk %s is not the oldest of its queue", chunk.id);
    checkState(
        chunk.generation <= durableGeneration,
        "a chunk of generation=%s is freed at durableGeneration=%s",
        chunk.generation,
        durableGeneration);
    memory = memory.withChunk(chunk.id, NO_ARRAY);
    usedChunkIds.clear(chunk.id);
    usedBytes -= chunk.array.length;
    if (chunk.equals(survivorTail)) {
      survivorTail = NO_CHUNK;
    }
    if (!chunk.isTransient) {
      freedChunkCount++;
      // Dirty chunks are freed in order, and the next one may continue this one's last generation.
      freedGeneration = Math.max(freedGeneration, chunk.generation - 1);
    }

    if (chunk.array.length == chunkLength
        && recycledArrays.size() < maxRecycledCount
        && (pinnedGenerations.isEmpty()
            || chunk.generation < pinnedGenerations.elementSet().first())) {
      recycledArrays.add(chunk.array);
    }
  }

  private int allocate(Chunk chunk, int length) {
    int address = memory.getAddress(chunk.id, chunk.length);
    chunk.length += length;
    return address;
  }

  private ChunkQueue getQueue(boolean isTransient) {
    return isTransient ? transientQueue : mainQueue;
  }

  private Chunk createChunk(int recordLength, boolean isTransient) {
    int id = usedChunkIds.nextClearBit(0);
    checkState(
        id < 1L << (Integer.SIZE - memory.offsetBitCount()),
        "the row cache has exhausted its addresses at usedBytes=%s",
        usedBytes);
    usedChunkIds.set(id);
    chunkPositions = LongArrays.grow(chunkPositions, id + 1);
    Chunk chunk =
        new Chunk(
            id, recordLength > chunkLength ? new byte[recordLength] : takeArray(), isTransient);
    memory = memory.withChunk(id, chunk.array);
    usedBytes += chunk.array.length;
    return chunk;
  }

  private byte[] takeArray() {
    if (!recycledArrays.isEmpty()) {
      return recycledArrays.removeFirst();
    }
    byte[] array = preallocatedArrays.poll();
    if (array != null) {
      preallocatedCount--;
    }
    // A shard with little data may never need another chunk.
    int targetCount =
        chunkLength < MIN_PREALLOCATED_LENGTH
            ? 0
            : (int) Math.min(MAX_PREALLOCATED_COUNT, 1 + usedBytes / chunkLength / 4);
    for (; preallocatedCount < targetCount; preallocatedCount++) {
      executor.execute(() -> preallocatedArrays.add(new byte[chunkLength]));
    }
    return array == null ? new byte[chunkLength] : array;
  }
}
