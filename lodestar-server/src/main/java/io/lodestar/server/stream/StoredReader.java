package io.lodestar.server.stream;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.stream.ReaderRpcs.Offsets;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** One named reader in {@link ReaderState}. */
final class StoredReader {
  static final int NO_EPOCH = -1;
  private static final long NO_OFFSET = -1;

  private final long[] offsets;
  private final int[] epochs;
  private final int[] terms;

  /** The registry's version at each bucket's last change, for commands before format version 4. */
  private final long[] versions;

  private String owner;
  private long generation;

  /** Identifies the call that started the generation. */
  private long requestId;

  private long commitTimeMicros;

  StoredReader(String owner, int bucketCount, long generation) {
    this.owner = owner;
    this.generation = generation;
    offsets = new long[bucketCount];
    epochs = new int[bucketCount];
    terms = new int[bucketCount];
    versions = new long[bucketCount];
    Arrays.fill(offsets, NO_OFFSET);
  }

  String getOwner() {
    return owner;
  }

  void setOwner(String newOwner) {
    owner = newOwner;
  }

  int getBucketCount() {
    return offsets.length;
  }

  long getGeneration() {
    return generation;
  }

  boolean isGenerationStartedBy(long otherRequestId) {
    return generation != 0 && requestId == otherRequestId;
  }

  void startGeneration(long newGeneration, long newRequestId) {
    generation = newGeneration;
    requestId = newRequestId;
  }

  /** Throws if one of {@code next} is below the stored offset of its bucket. */
  void checkAdvance(String name, Offsets next) {
    next.offsets()
        .forEach(
            (bucket, offset) -> {
              if (offset < offsets[bucket]) {
                throw new RpcException(
                    RpcError.FAILED_PRECONDITION,
                    ("reader '%s' has committed offset %d of bucket %d, and a commit cannot lower"
                            + " it to %d; to rewind the reader, reset it")
                        .formatted(name, offsets[bucket], bucket, offset));
              }
            });
  }

  void setOffsets(Offsets next, long timeMicros) {
    commitTimeMicros = timeMicros;
    next.offsets()
        .forEach(
            (bucket, offset) -> {
              offsets[bucket] = offset;
              epochs[bucket] = next.epochs().getOrDefault(bucket, NO_EPOCH);
              terms[bucket] = next.terms().getOrDefault(bucket, TermLog.UNKNOWN);
            });
  }

  boolean hasChangedSince(Collection<Integer> buckets, long baseVersion) {
    return buckets.stream().anyMatch(bucket -> versions[bucket] > baseVersion);
  }

  void setVersions(Collection<Integer> buckets, long version) {
    buckets.forEach(bucket -> versions[bucket] = version);
  }

  long countLag(Map<Integer, Long> endOffsets) {
    return endOffsets.entrySet().stream()
        .filter(end -> offsets[end.getKey()] != NO_OFFSET)
        .mapToLong(end -> Math.max(0, end.getValue() - offsets[end.getKey()]))
        .sum();
  }

  ReaderOffsets describe(String name) {
    var result = new Offsets(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    for (int bucket = 0; bucket < offsets.length; bucket++) {
      if (offsets[bucket] != NO_OFFSET) {
        addBucket(result, bucket, offsets[bucket], epochs[bucket], terms[bucket]);
      }
    }
    return new ReaderOffsets(name, owner, generation, result, commitTimeMicros);
  }

  static void addBucket(Offsets target, int bucket, long offset, int epoch, int term) {
    target.offsets().put(bucket, offset);
    if (epoch != NO_EPOCH) {
      target.epochs().put(bucket, epoch);
    }
    if (term != TermLog.UNKNOWN) {
      target.terms().put(bucket, term);
    }
  }

  void write(ByteWriter output) {
    output.writeString(owner);
    output.writeVarInt(offsets.length);
    output.writeLong(commitTimeMicros);
    output.writeVarLong(generation);
    output.writeLong(requestId);
    for (int bucket = 0; bucket < offsets.length; bucket++) {
      output.writeVarLong(offsets[bucket] - NO_OFFSET);
      output.writeVarLong(versions[bucket]);
      output.writeVarInt(epochs[bucket] - NO_EPOCH);
      output.writeInt(terms[bucket]);
    }
  }

  static StoredReader read(ByteReader input, int formatVersion) {
    String owner = formatVersion >= 3 ? input.readString() : Committer.NO_OWNER;
    var reader = new StoredReader(owner, input.readCount(), 0);
    reader.commitTimeMicros = input.readLong();
    if (formatVersion >= 4) {
      reader.startGeneration(input.readVarLong(), input.readLong());
    }
    for (int bucket = 0; bucket < reader.offsets.length; bucket++) {
      reader.offsets[bucket] = input.readVarLong() + NO_OFFSET;
      reader.versions[bucket] = input.readVarLong();
      reader.epochs[bucket] = readEpoch(input, formatVersion);
      reader.terms[bucket] = readTerm(input, formatVersion);
    }
    return reader;
  }

  /** The offsets of format version 2 count as those of epoch 0. */
  static int readEpoch(ByteReader input, int formatVersion) {
    return formatVersion >= 3 ? input.readVarInt() + NO_EPOCH : 0;
  }

  static int readTerm(ByteReader input, int formatVersion) {
    return formatVersion >= 4 ? input.readInt() : TermLog.UNKNOWN;
  }
}
