package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.request.RequestRefusal;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.session.SessionLimits;
import io.lodestar.server.bucket.session.SessionOverlay;
import io.lodestar.server.bucket.session.SessionTable;
import io.lodestar.server.replication.Replica;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionOverlayTest {
  private static final long NOW_MICROS = 1_000_000_000;
  private static final String LONG_MESSAGE = "x".repeat(2000);
  private static final long NOW_NANOS = 5_000;

  private final LogState state = new LogState();
  private final EntryBuilder entry = new EntryBuilder(state.getPosition());
  private final SessionOverlay sessions =
      new SessionOverlay(state.getSessions(), () -> SessionLimits.MAX);

  @Test
  void onlyTheNextSequenceOrAConfirmedGapIsAdmitted() {
    commitWrite(newBatch(1, 500, 0, 0));
    assertThat(checkBatch(newBatch(1, 500, 0, 0), NOW_MICROS)).isNull();
    assertThat(checkBatch(newBatch(1, 500, 0, 1), NOW_MICROS)).isNull();
    assertThat(checkBatch(newBatch(1, 500, 1, 2), NOW_MICROS)).isEqualTo(Refusal.SEQUENCE_GAP);
    assertThat(checkBatch(newBatch(1, 500, 2, 2), NOW_MICROS)).isNull();
  }

  @Test
  void sessionsAboveLimitAreRefusedWhileOpenOnesContinue() {
    for (int id = 1; id < 100_000; id++) {
      commitWrite(newBatch(id, 500, 0, 0));
    }
    WriteRequestBatch unapplied = newBatch(100_000, 500, 0, 0);
    assertThat(checkBatch(unapplied, NOW_MICROS)).isNull();
    assertThat(sessions.admit(unapplied, entry).nextSequence).isZero();

    RequestRefusal refusal = sessions.check(newBatch(100_001, 500, 0, 0), NOW_MICROS);

    assertThat(refusal.refusal()).isEqualTo(Refusal.OVERLOADED);
    assertThat(refusal.message()).contains("100000 sessions");
    assertThat(checkBatch(newBatch(1, 500, 1, 1), NOW_MICROS)).isNull();
  }

  @Test
  void expiredSessionNeverReopensEvenIfTheClockGoesBack() {
    WriteRequestBatch batch = newBatch(1, 500, 0, 0);
    commitWrite(batch);
    assertThat(sessions.startExpiry(NOW_NANOS, NOW_NANOS, entry)).isFalse();
    assertThat(sessions.startExpiry(NOW_NANOS + 1, NOW_NANOS + 1, entry)).isTrue();
    assertThat(checkBatch(batch, NOW_MICROS)).isEqualTo(Refusal.NOT_READY);
    commitEntry();
    sessions.finishExpiry();

    assertThat(checkBatch(batch, NOW_MICROS)).isEqualTo(Refusal.SESSION_EXPIRED);
    assertThat(checkBatch(batch, 0)).isEqualTo(Refusal.SESSION_EXPIRED);
    assertThat(checkBatch(newBatch(2, sessions.getNewStamp(0), 0, 0), 0)).isNull();
  }

  @Test
  void sessionWithUnappliedWritesDoesNotExpire() {
    commitWrite(newBatch(1, 500, 0, 0));
    assertThat(sessions.admit(newBatch(1, 500, 1, 1), entry).nextSequence).isEqualTo(1);
    assertThat(sessions.startExpiry(Long.MAX_VALUE, Long.MAX_VALUE, entry)).isFalse();
  }

  @Test
  void newEpochExpiresKnownAndLostSessions() {
    commitWrite(newBatch(1, 500, 0, 0));
    entry.addEpoch(new EpochStart(1, 40, false, true, UnreliableTimes.NONE, false, TermLog.EMPTY));
    commitEntry();
    assertThat(state.getPosition().endOffset()).isEqualTo(40);
    assertThat(checkBatch(newBatch(1, 500, 0, 0), NOW_MICROS)).isEqualTo(Refusal.SESSION_EXPIRED);
    assertThat(checkBatch(newBatch(2, 600, 0, 0), NOW_MICROS)).isEqualTo(Refusal.SESSION_EXPIRED);
  }

  @Test
  void lostSessionOfClientWhoseClockIsAheadCannotOpen() {
    entry.addEpoch(new EpochStart(1, 40, false, true, UnreliableTimes.NONE, false, TermLog.EMPTY));
    commitEntry();
    LogState decoded = LogState.read(new ByteReader(state.capture().get()), _ -> null);
    var overlay = new SessionOverlay(decoded.getSessions(), () -> SessionLimits.MAX);
    long laterMicros = 3 * NOW_MICROS;

    assertThat(overlay.check(newBatch(1, 2 * NOW_MICROS, 0, 0), laterMicros).refusal())
        .isEqualTo(Refusal.SESSION_EXPIRED);
    assertThat(overlay.check(newBatch(2, overlay.getNewStamp(laterMicros), 0, 0), laterMicros))
        .isNull();
  }

  @Test
  void entryOfAnotherLogIsNoSuccessor() {
    EntryBuilder otherLog = new EntryBuilder(state.getPosition());
    assertThat(Entries.isSuccessor(state.getPosition(), otherLog.seal(1))).isTrue();
    commitEntry();
    assertThat(Entries.isSuccessor(state.getPosition(), otherLog.seal(NOW_MICROS))).isFalse();
  }

  @Test
  void stateWithAllSessionsResultsAndColumnsFitsIntoSnapshot() {
    entry.addSchema(
        Schema.parse(
                IntStream.range(0, 1000)
                    .mapToObj("c%0127d INT"::formatted)
                    .collect(Collectors.joining(",")),
                "c%0127d".formatted(0))
            .listChanges(0));
    for (int id = 1; id <= 100_000; id++) {
      WriteRequestBatch batch =
          new WriteRequestBatch(
              0,
              0,
              0,
              id,
              500,
              0,
              0,
              0,
              6000,
              new byte[0],
              0,
              0,
              /* arrivalNanos= */ 0,
              Long.MAX_VALUE,
              Caller.UNRESTRICTED);
      if (checkBatch(batch, NOW_MICROS) != null) {
        batch =
            new WriteRequestBatch(
                0,
                0,
                0,
                id,
                500,
                0,
                0,
                0,
                32,
                new byte[0],
                0,
                0,
                /* arrivalNanos= */ 0,
                Long.MAX_VALUE,
                Caller.UNRESTRICTED);
      }
      assertThat(checkBatch(batch, NOW_MICROS)).isNull();
      SessionOverlay.ActiveSession active = sessions.admit(batch, entry);
      sessions.startResults(batch, active, entry);
      for (int index = 0; index < batch.count(); index++) {
        entry.addResult(WriteStatus.REJECTED, 0, -1, LONG_MESSAGE);
      }
      commitEntry();
      var response = new ByteWriter();
      sessions.answerBatch(
          newBatch(id, 500, 0, 0),
          active,
          Reflection.newProxy(Responder.class, (_, _, _) -> response));
      assertThat(response.getLength()).as("a rejection with a message").isBetween(50, 600);
    }
    SessionTable table = state.getSessions();

    byte[] snapshot = state.capture().get();
    assertThat(table.getResultBytes()).isLessThan(100 << 20);
    assertThat(snapshot.length).isLessThan(Replica.MAX_STORED_SNAPSHOT_BYTES / 2);
    SessionTable decoded = LogState.read(new ByteReader(snapshot), _ -> null).getSessions();
    assertThat(decoded.getResultBytes()).isEqualTo(table.getResultBytes());
  }

  @Test
  void bucketsShareTheMemoryForResultsOnceHalfOfItIsUsed() {
    MemoryAccount memory = MemoryAccount.withFixedLimit(64 << 20);
    assertThat(SessionLimits.computeShare(memory, 64)).isEqualTo(SessionLimits.MAX);
    memory.acquire(32 << 20);
    assertThat(SessionLimits.computeShare(memory, 64))
        .isEqualTo(new SessionLimits(100_000, 512 << 10, 48 << 20));
    memory.acquire(32 << 20);
    assertThat(SessionLimits.computeShare(memory, 64))
        .isEqualTo(new SessionLimits(4096, 512 << 10, 1 << 20));
  }

  @Test
  void writeWithAdvancedStampCannotApplyAgainAfterTheExpiry() {
    commitWrite(newBatch(1, 500, 0, 0));
    WriteRequestBatch advanced = newBatch(1, 900, 1, 1);
    SessionOverlay.ActiveSession active = sessions.admit(advanced, entry);
    sessions.startResults(advanced, active, entry);
    entry.addResult(WriteStatus.NOT_FOUND, 0, -1, "");
    commitEntry();
    assertThat(checkBatch(newBatch(1, Long.MAX_VALUE, 2, 2), NOW_MICROS))
        .isEqualTo(Refusal.SESSION_EXPIRED);
    entry.addExpiry(1);
    commitEntry();

    assertThat(state.getSessions().getStampFloor()).isEqualTo(900);
  }

  private Refusal checkBatch(WriteRequestBatch batch, long nowMicros) {
    RequestRefusal refusal = sessions.check(batch, nowMicros);
    return refusal == null ? null : refusal.refusal();
  }

  private static WriteRequestBatch newBatch(
      long sessionId, long stamp, long confirmedSequence, long sequence) {
    return new WriteRequestBatch(
        0,
        0,
        0,
        sessionId,
        stamp,
        0,
        confirmedSequence,
        sequence,
        1,
        new byte[0],
        0,
        0,
        /* arrivalNanos= */ 0,
        Long.MAX_VALUE,
        Caller.UNRESTRICTED);
  }

  private void commitWrite(WriteRequestBatch batch) {
    entry.startSession(batch, batch.firstSequence());
    entry.addResult(WriteStatus.NOT_FOUND, 0, -1, "");
    commitEntry();
  }

  private void commitEntry() {
    boolean unused =
        state.apply(state.getPosition().index() + 1, entry.seal(NOW_MICROS), NOW_NANOS);
  }
}
