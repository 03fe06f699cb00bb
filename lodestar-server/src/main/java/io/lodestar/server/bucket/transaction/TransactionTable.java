package io.lodestar.server.bucket.transaction;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The committed state of a bucket's unfinished transactions, and its records. A participant keeps a
 * prepare until its resolution, and then the offset until its release, because a coordinator's next
 * leader may ask for it again.
 */
public final class TransactionTable implements BucketStateModule {
  private static final int MAX_INCOMPLETE_COUNT = 10_000;

  /** {@link #parts} never shrinks below this, so that its usual sizes need no rehashing. */
  private static final int MIN_PART_CAPACITY = 64;

  /** By sequence. A bucket without transactions has no map of its own. */
  private Long2ObjectMap<LoggedPart> parts = Long2ObjectMaps.emptyMap();

  private final Map<AttemptId, CommitDecision> decisions = new LinkedHashMap<>();

  /** For the operator: the buckets that may lack their part of a transaction. 0 is this bucket. */
  private final Map<AttemptId, long[]> incompleteAttempts = new LinkedHashMap<>();

  private long nextSequence;
  private long lastPrepareIndex;
  private long cutNumber;

  /** The greatest cut number of a resolution. The current rows belong to no lower cut. */
  private long resolvedCutNumber;

  private int epoch;

  /** The last epoch that started with a possible loss of entries, or 0. */
  private int lossEpoch;

  /** The entry that started {@link #lossEpoch}. */
  private long lossIndex;

  /** The end offset at the first prepare. No change below it is part of a transaction. */
  private long firstPrepareOffset = StreamRpcs.NO_PREPARE_OFFSET;

  /**
   * The tables of this bucket's coordinators and participants, ever. With those of all buckets,
   * they connect the tables of each transaction.
   */
  private final IntSet linkedTableIds = new IntOpenHashSet(0);

  public boolean hasEverPrepared() {
    return firstPrepareOffset != StreamRpcs.NO_PREPARE_OFFSET;
  }

  public long getFirstPrepareOffset() {
    return firstPrepareOffset;
  }

  public Set<Integer> getLinkedTableIds() {
    return IntSets.unmodifiable(linkedTableIds);
  }

  /** Returns whether a new leader has transactions to continue. */
  public boolean hasUnfinishedAttempts() {
    return !parts.isEmpty() || !decisions.isEmpty();
  }

  public boolean hasIncompleteAttempts() {
    return !incompleteAttempts.isEmpty();
  }

  /**
   * Lists the unfinished attempts that a loss in the buckets {@code groupIds} would affect.
   *
   * @param isOwnGroupListed whether this bucket is one of them
   */
  public List<AttemptId> listAttempts(Set<Long> groupIds, boolean isOwnGroupListed) {
    return Stream.concat(
            listParts().stream()
                .map(part -> part.attempt)
                .filter(attempt -> isOwnGroupListed || groupIds.contains(attempt.groupId())),
            decisions.entrySet().stream()
                .filter(
                    entry ->
                        Arrays.stream(entry.getValue().groupIds()).anyMatch(groupIds::contains))
                .map(Map.Entry::getKey))
        .distinct()
        .toList();
  }

  /** Returns them in the order of their prepares. */
  List<LoggedPart> listParts() {
    return parts.values().stream().sorted(Comparator.comparingLong(part -> part.sequence)).toList();
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the index of the last applied entry that has a prepare. */
  long getLastPrepareIndex() {
    return lastPrepareIndex;
  }

  Map<AttemptId, CommitDecision> getDecisions() {
    return decisions;
  }

  Map<AttemptId, long[]> getIncompleteAttempts() {
    return incompleteAttempts;
  }

  public long getCutNumber() {
    return cutNumber;
  }

  long getResolvedCutNumber() {
    return resolvedCutNumber;
  }

  int getEpoch() {
    return epoch;
  }

  /** Returns whether this coordinator may have lost a decision for {@code attempt}. */
  boolean mayLackDecision(AttemptId attempt) {
    return attempt.epoch() < lossEpoch || attempt.epoch() > epoch;
  }

  static void logPrepare(ByteWriter records, AttemptId attempt, long cutNumber, byte[] write) {
    startRecord(records, Entries.PREPARE, attempt);
    LoggedPart.writePrepare(records, cutNumber, write);
  }

  static void logResolution(
      ByteWriter records, long sequence, long cutNumber, long offset, long voteDigest) {
    records.writeByte(Entries.RESOLUTION);
    records.writeVarLong(sequence);
    LoggedPart.writeResolution(records, cutNumber, offset, voteDigest);
  }

  static void logRelease(ByteWriter records, long sequence) {
    records.writeByte(Entries.RELEASE);
    records.writeVarLong(sequence);
  }

  static void logDecision(ByteWriter records, AttemptId attempt, CommitDecision decision) {
    startRecord(records, Entries.DECISION, attempt);
    decision.write(records);
  }

  static void logCompletion(ByteWriter records, AttemptId attempt, long[] lostGroupIds) {
    startRecord(records, Entries.COMPLETION, attempt);
    records.writeVarLongs(lostGroupIds);
  }

  static void logDismissal(ByteWriter records, AttemptId attempt) {
    startRecord(records, Entries.DISMISSAL, attempt);
  }

  /** Links {@code tableIds} directly, since the coordinator's table may be dropped. */
  void logNewLinks(ByteWriter records, long[] tableIds) {
    for (long tableId : tableIds) {
      if (!linkedTableIds.contains((int) tableId)) {
        records.writeByte(Entries.TABLE_LINK);
        records.writeVarInt((int) tableId);
      }
    }
  }

  static void logCutNumber(ByteWriter records, long cutNumber) {
    records.writeByte(Entries.CUT_NUMBER);
    records.writeVarLong(cutNumber);
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {
      Entries.PREPARE,
      Entries.RESOLUTION,
      Entries.RELEASE,
      Entries.DECISION,
      Entries.COMPLETION,
      Entries.DISMISSAL,
      Entries.CUT_NUMBER,
      Entries.TABLE_LINK
    };
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    switch (kind) {
      case Entries.CUT_NUMBER -> cutNumber = Math.max(cutNumber, input.readVarLong());
      case Entries.TABLE_LINK -> linkedTableIds.add(input.readVarInt());
      case Entries.PREPARE -> applyPrepare(input, entry);
      case Entries.RESOLUTION -> applyResolution(input);
      case Entries.RELEASE -> {
        LoggedPart part = parts.remove(input.readVarLong());
        // The coordinator may have completed with a resolution that was lost here.
        if (lossIndex > 0 && part != null && part.write != null && part.prepareIndex < lossIndex) {
          addIncompleteAttempt(part.attempt, new long[] {0});
        }
      }
      case Entries.DECISION -> {
        AttemptId attempt = AttemptId.read(input);
        CommitDecision decision = CommitDecision.read(input);
        decisions.put(attempt, decision);
        for (long groupId : decision.groupIds()) {
          linkedTableIds.add(GroupIds.getTableId(groupId));
        }
      }
      case Entries.COMPLETION -> {
        AttemptId attempt = AttemptId.read(input);
        checkState(decisions.remove(attempt) != null, "attempt %s has no decision", attempt);
        long[] lostGroupIds = input.readVarLongs();
        if (lostGroupIds.length > 0) {
          addIncompleteAttempt(attempt, lostGroupIds);
        }
      }
      case Entries.DISMISSAL -> incompleteAttempts.remove(AttemptId.read(input));
      default -> throw new AssertionError("transactions have no record of kind " + kind);
    }
  }

  /** If history replaces the log, it may hold the changes of a prepare, which must not repeat. */
  @Override
  public void startEpoch(EpochStart start, AppliedEntry entry) {
    if (start.mayLackEntries() || !start.keepsLog() || start.replacesChanges()) {
      lossEpoch = start.number();
      lossIndex = entry.getIndex();
    }
    epoch = start.number();
    if (!start.keepsLog()) {
      for (LoggedPart part : listParts()) {
        if (part.write != null) {
          parts.remove(part.sequence);
          addIncompleteAttempt(part.attempt, new long[] {0});
        } else if (part.offset >= start.historyEndOffset()) {
          part.offset = TransactionMessage.Resolved.LOST;
          addIncompleteAttempt(part.attempt, new long[] {0});
        }
      }
    }
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeVarLong(cutNumber);
    output.writeVarLong(resolvedCutNumber);
    output.writeVarInt(epoch);
    output.writeVarInt(lossEpoch);
    output.writeVarLong(lossIndex);
    output.writeVarLong(firstPrepareOffset);
    output.writeVarLongs(linkedTableIds.intStream().sorted().asLongStream().toArray());
    output.writeVarLong(nextSequence);
    output.writeVarInt(parts.size());
    listParts().forEach(part -> part.writeSnapshot(output));
    writeMap(output, decisions, decision -> decision.write(output));
    writeMap(output, incompleteAttempts, output::writeVarLongs);
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    if (stateVersion < 6) {
      return;
    }
    cutNumber = input.readVarLong();
    resolvedCutNumber = input.readVarLong();
    epoch = input.readVarInt();
    lossEpoch = input.readVarInt();
    lossIndex = input.readVarLong();
    firstPrepareOffset = input.readVarLong();
    Arrays.stream(input.readVarLongs()).mapToInt(Math::toIntExact).forEach(linkedTableIds::add);
    nextSequence = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      addPart(LoggedPart.readSnapshot(input));
    }
    readMap(input, decisions, CommitDecision::read);
    readMap(input, incompleteAttempts, ByteReader::readVarLongs);
  }

  private void applyResolution(ByteReader input) {
    long sequence = input.readVarLong();
    LoggedPart part = parts.get(sequence);
    checkState(part != null && part.write != null, "part sequence=%s is not prepared", sequence);
    part.readResolution(input);
    resolvedCutNumber = Math.max(resolvedCutNumber, part.cutNumber);
    cutNumber = Math.max(cutNumber, resolvedCutNumber);
  }

  private void addPart(LoggedPart part) {
    if (!(parts instanceof Long2ObjectOpenHashMap)) {
      parts = new Long2ObjectOpenHashMap<>(MIN_PART_CAPACITY);
    }
    parts.put(part.sequence, part);
  }

  private void applyPrepare(ByteReader input, AppliedEntry entry) {
    AttemptId attempt = AttemptId.read(input);
    lastPrepareIndex = entry.getIndex();
    var part =
        new LoggedPart(
            nextSequence++, attempt, lastPrepareIndex, entry.position().timestampMicros());
    part.readPrepare(input);
    addPart(part);
    cutNumber = Math.max(cutNumber, part.cutNumber);
    firstPrepareOffset = Math.min(firstPrepareOffset, entry.baseOffset());
    linkedTableIds.add(GroupIds.getTableId(attempt.groupId()));
  }

  private void addIncompleteAttempt(AttemptId attempt, long[] groupIds) {
    if (incompleteAttempts.size() < MAX_INCOMPLETE_COUNT) {
      incompleteAttempts.put(attempt, groupIds);
    }
  }

  private static void startRecord(ByteWriter records, int kind, AttemptId attempt) {
    records.writeByte(kind);
    attempt.write(records);
  }

  private static <V> void writeMap(ByteWriter output, Map<AttemptId, V> map, Consumer<V> writer) {
    output.writeVarInt(map.size());
    map.forEach(
        (attempt, value) -> {
          attempt.write(output);
          writer.accept(value);
        });
  }

  private static <V> void readMap(
      ByteReader input, Map<AttemptId, V> map, Function<ByteReader, V> reader) {
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      map.put(AttemptId.read(input), reader.apply(input));
    }
  }
}
