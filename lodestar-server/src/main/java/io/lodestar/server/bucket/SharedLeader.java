package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.replication.Replica;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The write path of a {@link SharedLog} during one term. It admits the runs of a round, groups
 * their writes by bucket, lets each bucket evaluate its own, and proposes all of it as one entry.
 */
final class SharedLeader {
  private static final long MAX_BACKLOG_BYTES = 16 << 20;
  private static final int MAX_BATCH_REQUEST_BYTES = 256 << 10;
  private static final int STEP_WRITE_COUNT = 32;

  /** One write of the batch and its result. Instances are reused. */
  static final class Write {
    byte[] frame = new byte[0];
    int offset;
    int length;
    WriteStatus status = WriteStatus.APPLIED;
    long changeOffset;
    String error = "";

    /** The next write of the same bucket. */
    @Nullable Write next;
  }

  /** The members share these, because each seals its section before the next one starts. */
  final ByteWriter changes = new ByteWriter();

  final ByteWriter records = new ByteWriter();

  private final BucketContext context;
  private final Replica replica;
  private final List<LogMember> members;
  private final SessionOverlay sessions;
  private final EntryBuilder sessionEntry = new EntryBuilder(LogPosition.EMPTY_LOG);
  private final ArrayDeque<PendingRun> queue = new ArrayDeque<>();
  private final List<LogMember> waitingMembers = new ArrayList<>();
  private final ArrayDeque<List<PendingRun>> proposals = new ArrayDeque<>();
  private int queuedWriteCount;

  // The batch that becomes the next entry.
  private final List<Write> writes = new ArrayList<>();
  private final List<LogMember> batchMembers = new ArrayList<>();
  private final List<byte[]> sections = new ArrayList<>();
  private final IntArrayList sectionMemberIndexes = new IntArrayList();
  private final @Nullable Write[] firstWrites;
  private final @Nullable Write[] lastWrites;
  private List<PendingRun> batchRuns = new ArrayList<>();
  private int writeCount;
  private int sealedMemberCount;
  private boolean batchOpen;

  SharedLeader(
      BucketContext context, Replica replica, List<LogMember> members, SessionTable sessionTable) {
    this.context = context;
    this.replica = replica;
    this.members = members;
    sessions =
        new SessionOverlay(
            sessionTable, () -> SessionOverlay.MAX_SESSION_COUNT, context.keyMemory());
    firstWrites = new Write[members.size()];
    lastWrites = new Write[members.size()];
  }

  void submitRun(Responder responder, WriteRun run) {
    var pending = new PendingRun(responder, run, context.writeMetrics().startRequest());
    queue.addLast(pending);
    queuedWriteCount += run.count();
    replica.requestSeal();
  }

  void requestSeal(LogMember member) {
    if (!waitingMembers.contains(member)) {
      waitingMembers.add(member);
    }
    replica.requestSeal();
  }

  /** Returns an upper bound, so that rounds are as frequent as with one log per bucket. */
  int countWaitingBuckets() {
    return batchOpen ? 1 : Math.clamp(queuedWriteCount, 1, members.size());
  }

  /** Adds a member's entry to the batch, and returns the index that the batch will have. */
  long addSection(int memberIndex, byte[] payload) {
    checkState(
        !batchOpen || batchMembers.get(sealedMemberCount).getMemberIndex() == memberIndex,
        "memberIndex=%s proposes outside its turn",
        memberIndex);
    long index = replica.getLastIndex() + 1;
    sections.add(payload);
    sectionMemberIndexes.add(memberIndex);
    if (!batchOpen) {
      proposeBatch();
    }
    return index;
  }

  /** Evaluates a few members' writes, and returns whether another step could follow at once. */
  boolean runStep() {
    if (!batchOpen) {
      if (!canOpenBatch()) {
        return false;
      }
      openBatch();
    }
    int endIndex = sealedMemberCount;
    for (int count = 0; count < STEP_WRITE_COUNT && endIndex < batchMembers.size(); endIndex++) {
      LogMember member = batchMembers.get(endIndex);
      count += member.getLeader().announceWrites(firstWrites[member.getMemberIndex()]);
    }
    for (; sealedMemberCount < endIndex; sealedMemberCount++) {
      LogMember member = batchMembers.get(sealedMemberCount);
      int memberIndex = member.getMemberIndex();
      firstWrites[memberIndex] = member.getLeader().sealSection(firstWrites[memberIndex]);
      if (firstWrites[memberIndex] != null) {
        for (LogMember later : batchMembers.subList(sealedMemberCount, batchMembers.size())) {
          later.getLeader().startReads(firstWrites[later.getMemberIndex()]);
        }
        return false;
      }
      lastWrites[memberIndex] = null;
    }
    if (sealedMemberCount == batchMembers.size()) {
      proposeBatch();
    }
    return batchOpen || canOpenBatch();
  }

  void answerOldestProposal() {
    for (PendingRun pending : proposals.removeFirst()) {
      sessions.answerRun(pending.run, requireNonNull(pending.session), pending.responder);
      context.writeMetrics().finishRequest(pending.startNanos, pending.run.count());
      pending.responder.finishRun(pending.run);
    }
    if (canOpenBatch()) {
      replica.requestSeal();
    }
  }

  void abandonRuns() {
    proposals.addLast(batchRuns);
    proposals.addLast(List.copyOf(queue));
    for (List<PendingRun> runs : proposals) {
      for (PendingRun pending : runs) {
        pending.responder.refuseRun(
            pending.run,
            pending.session == null ? Refusal.NOT_LEADER : Refusal.LEADERSHIP_LOST,
            replica.getLeaderId(),
            "the leader stepped down");
      }
    }
  }

  private boolean canOpenBatch() {
    return !(queue.isEmpty() && waitingMembers.isEmpty())
        && replica.getBacklogBytes() <= MAX_BACKLOG_BYTES;
  }

  private void openBatch() {
    batchOpen = true;
    long nowMicros = context.loop().getCurrentTimeMicros();
    for (int byteCount = 0; byteCount < MAX_BATCH_REQUEST_BYTES && !queue.isEmpty(); ) {
      PendingRun pending = queue.removeFirst();
      queuedWriteCount -= pending.run.count();
      byteCount += pending.run.operationsLength();
      RunRefusal refusal = sessions.check(pending.run, nowMicros);
      if (refusal == null) {
        addRun(pending);
      } else {
        pending.responder.refuseRun(
            pending.run, refusal.refusal(), refusal.detail(), refusal.message());
      }
    }
    for (LogMember member : waitingMembers) {
      if (firstWrites[member.getMemberIndex()] == null) {
        batchMembers.add(member);
      }
    }
    waitingMembers.clear();
  }

  private void addRun(PendingRun pending) {
    SessionOverlay.ActiveSession session = sessions.admit(pending.run, sessionEntry);
    pending.session = session;
    pending.sequence = session.nextSequence;
    batchRuns.add(pending);
    ByteReader input = context.workspace().operations;
    pending.wrapWrites(input, pending.position);
    for (long sequence = pending.run.firstSequence(); input.hasRemaining(); sequence++) {
      int length = input.readVarInt();
      int offset = input.skip(length);
      if (sequence == session.nextSequence) {
        session.nextSequence++;
        addWrite(pending.run.frame(), offset, length);
      }
    }
  }

  private void addWrite(byte[] frame, int offset, int length) {
    if (writeCount == writes.size()) {
      writes.add(new Write());
    }
    int memberIndex = Bytes.getVarInt(frame, offset);
    Write write = writes.get(writeCount++);
    write.frame = frame;
    write.offset = offset + Bytes.getVarIntLength(memberIndex);
    write.length = offset + length - write.offset;
    write.next = null;
    Write previous = lastWrites[memberIndex];
    if (previous == null) {
      firstWrites[memberIndex] = write;
      batchMembers.add(members.get(memberIndex));
    } else {
      previous.next = write;
    }
    lastWrites[memberIndex] = write;
  }

  private void proposeBatch() {
    int writeIndex = 0;
    for (PendingRun pending : batchRuns) {
      sessions.startResults(
          pending.run, requireNonNull(pending.session), pending.sequence, sessionEntry);
      for (long sequence = pending.sequence; sequence < pending.run.getEndSequence(); sequence++) {
        Write write = writes.get(writeIndex++);
        sessionEntry.addResult(write.status, write.changeOffset, write.error);
      }
    }
    if (!sections.isEmpty() || !batchRuns.isEmpty()) {
      sections.add(sessionEntry.seal(0));
      sectionMemberIndexes.add(members.size());
      long unused = replica.propose(encodeSections());
      proposals.addLast(batchRuns);
      batchRuns = new ArrayList<>();
    }
    sections.clear();
    sectionMemberIndexes.clear();
    batchMembers.clear();
    writeCount = 0;
    sealedMemberCount = 0;
    batchOpen = false;
  }

  private byte[] encodeSections() {
    int length = 0;
    for (int index = 0; index < sections.size(); index++) {
      length +=
          Bytes.getVarIntLength(sectionMemberIndexes.getInt(index))
              + Bytes.getVarIntLength(sections.get(index).length)
              + sections.get(index).length;
    }
    var output = new ByteWriter(length);
    for (int index = 0; index < sections.size(); index++) {
      output.writeVarInt(sectionMemberIndexes.getInt(index));
      output.writeSizedBytes(sections.get(index));
    }
    return output.getArray().length == length ? output.getArray() : output.toByteArray();
  }
}
