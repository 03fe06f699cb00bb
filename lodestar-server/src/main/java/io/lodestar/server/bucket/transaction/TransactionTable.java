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
import java.util.Arrays;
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

  private final Map<AttemptId, PreparedPart> prepares = new LinkedHashMap<>();
  private final Map<AttemptId, ResolvedPart> resolutions = new LinkedHashMap<>();
  private final Map<AttemptId, CommitDecision> decisions = new LinkedHashMap<>();

  /** For the operator: the buckets that may lack their part of a transaction. 0 is this bucket. */
  private final Map<AttemptId, long[]> incompleteAttempts = new LinkedHashMap<>();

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
    return !prepares.isEmpty() || !resolutions.isEmpty() || !decisions.isEmpty();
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
            Stream.concat(prepares.keySet().stream(), resolutions.keySet().stream())
                .filter(attempt -> isOwnGroupListed || groupIds.contains(attempt.groupId())),
            decisions.entrySet().stream()
                .filter(
                    entry ->
                        Arrays.stream(entry.getValue().groupIds()).anyMatch(groupIds::contains))
                .map(Map.Entry::getKey))
        .distinct()
        .toList();
  }

  Map<AttemptId, PreparedPart> getPrepares() {
    return prepares;
  }

  Map<AttemptId, ResolvedPart> getResolutions() {
    return resolutions;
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
    records.writeVarLong(cutNumber);
    records.writeSizedBytes(write);
  }

  static void logResolution(ByteWriter records, AttemptId attempt, ResolvedPart part) {
    startRecord(records, Entries.RESOLUTION, attempt);
    part.write(records);
  }

  static void logRelease(ByteWriter records, AttemptId attempt) {
    startRecord(records, Entries.RELEASE, attempt);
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
      Entries.CUT_NUMBER
    };
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    if (kind == Entries.CUT_NUMBER) {
      cutNumber = Math.max(cutNumber, input.readVarLong());
      return;
    }
    AttemptId attempt = AttemptId.read(input);
    switch (kind) {
      case Entries.PREPARE -> applyPrepare(attempt, input, entry);
      case Entries.RESOLUTION -> {
        checkState(prepares.remove(attempt) != null, "attempt %s is not prepared", attempt);
        ResolvedPart part = ResolvedPart.read(input);
        resolvedCutNumber = Math.max(resolvedCutNumber, part.cutNumber());
        cutNumber = Math.max(cutNumber, resolvedCutNumber);
        resolutions.put(attempt, part);
      }
      case Entries.RELEASE -> {
        PreparedPart part = resolutions.remove(attempt) == null ? prepares.remove(attempt) : null;
        // The coordinator may have completed with a resolution that was lost here.
        if (part != null && part.logIndex() < lossIndex) {
          addIncompleteAttempt(attempt, new long[] {0});
        }
      }
      case Entries.DECISION -> {
        CommitDecision decision = CommitDecision.read(input);
        decisions.put(attempt, decision);
        for (long groupId : decision.groupIds()) {
          linkedTableIds.add(GroupIds.getTableId(groupId));
        }
      }
      case Entries.COMPLETION -> {
        checkState(decisions.remove(attempt) != null, "attempt %s has no decision", attempt);
        long[] lostGroupIds = input.readVarLongs();
        if (lostGroupIds.length > 0) {
          addIncompleteAttempt(attempt, lostGroupIds);
        }
      }
      case Entries.DISMISSAL -> incompleteAttempts.remove(attempt);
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
      prepares.keySet().forEach(attempt -> addIncompleteAttempt(attempt, new long[] {0}));
      prepares.clear();
      resolutions.replaceAll(
          (attempt, part) -> {
            if (part.offset() < start.historyEndOffset()) {
              return part;
            }
            addIncompleteAttempt(attempt, new long[] {0});
            return new ResolvedPart(
                part.cutNumber(),
                TransactionMessage.Resolved.LOST,
                part.prepareIndex(),
                part.voteDigest());
          });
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
    writeMap(output, prepares, part -> part.write(output));
    writeMap(output, resolutions, part -> part.write(output));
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
    readMap(input, prepares, PreparedPart::read);
    readMap(input, resolutions, ResolvedPart::read);
    readMap(input, decisions, CommitDecision::read);
    readMap(input, incompleteAttempts, ByteReader::readVarLongs);
  }

  private void applyPrepare(AttemptId attempt, ByteReader input, AppliedEntry entry) {
    var part =
        new PreparedPart(
            entry.getIndex(),
            entry.position().timestampMicros(),
            input.readVarLong(),
            input.readSizedBytes());
    checkState(prepares.put(attempt, part) == null, "attempt %s is prepared twice", attempt);
    cutNumber = Math.max(cutNumber, part.cutNumber());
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
