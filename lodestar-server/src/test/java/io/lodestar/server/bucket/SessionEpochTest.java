package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.protocol.WriteStatus;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a new epoch keeps of the sessions. */
class SessionEpochTest {
  private static final long NOW_MICROS = 1_000_000_000;
  private static final long FINGERPRINT = 7;

  private LogState state = new LogState();

  @Test
  void keptLogKeepsEveryResult() {
    commitKey(1);
    commitKey(2);
    apply(sealEpoch(0, true));
    assertThat(listKeysWithResult()).containsExactly(1L, 2L);
  }

  @Test
  void replacedLogKeepsOnlyResultsThatItShowsToBeCommitted() {
    commitKey(1);
    commitKey(2);
    copyState(state.getPosition());
    apply(sealEpoch(40, false));
    assertThat(listKeysWithResult()).containsExactly(1L);
    assertThat(state.getSessions().getSessions()).hasSize(2);
  }

  @Test
  void resultsThatCameWithLogResetAreDroppedWithTheirLostChanges() {
    commitKey(1);
    LogPosition logStart = state.getPosition();
    commitKey(2);
    commitKey(3);
    copyState(logStart);
    assertThat(listKeysWithResult()).containsExactly(1L, 2L, 3L);
    apply(sealEpoch(1, true));
    assertThat(listKeysWithResult()).containsExactly(1L);
  }

  @Test
  void lostSessionOfClientWhoseClockIsAheadCannotOpen() {
    apply(sealEpoch(40, false));
    copyState(state.getPosition());
    var sessions = new SessionOverlay(state.getSessions(), () -> Integer.MAX_VALUE);
    long laterMicros = 3 * NOW_MICROS;
    assertThat(sessions.check(newRun(1, 2 * NOW_MICROS, WriteFingerprints.NONE), laterMicros))
        .isEqualTo(Refusal.SESSION_EXPIRED);
    long newStamp = sessions.getNewStamp(laterMicros);
    assertThat(sessions.check(newRun(2, newStamp, WriteFingerprints.NONE), laterMicros)).isNull();
  }

  @Test
  void keyOpensAgainAfterEpochEntryOfFormatVersion1() {
    commitKey(1);
    byte[] current = sealEpoch(0, true);
    byte[] version1 = Arrays.copyOf(current, current.length - 1);
    version1[Long.BYTES] = 1;
    apply(version1);
    commitKey(1);
    assertThat(state.getSessions().getSessions())
        .singleElement()
        .satisfies(session -> assertThat(session.getOffset(0)).isEqualTo(1));
  }

  @Test
  void fullTableRefusesNewKeysAndEvictsNone() {
    for (int key = 1; key <= SessionOverlay.MAX_SESSION_COUNT; key++) {
      commitKey(key);
    }
    var sessions = new SessionOverlay(state.getSessions(), () -> Integer.MAX_VALUE);
    assertThat(sessions.check(newRun(-1, NOW_MICROS, FINGERPRINT), NOW_MICROS))
        .isEqualTo(Refusal.OVERLOADED);
    assertThat(sessions.check(newRun(1, NOW_MICROS, FINGERPRINT), NOW_MICROS)).isNull();
    assertThat(listKeysWithResult()).hasSize(SessionOverlay.MAX_SESSION_COUNT);
  }

  private static WriteRun newRun(long sessionId, long stamp, long fingerprint) {
    return new WriteRun(0, 0, 0, sessionId, stamp, fingerprint, 0, 0, 1, new byte[0], 0, 0);
  }

  private List<Long> listKeysWithResult() {
    return state.getSessions().getSessions().stream()
        .filter(session -> session.getConfirmedSequence() == 0)
        .map(Session::getId)
        .toList();
  }

  private void commitKey(long sessionId) {
    var sessions = new SessionOverlay(state.getSessions(), () -> Integer.MAX_VALUE);
    var entry = new EntryBuilder(state.getPosition());
    entry.startSession(newRun(sessionId, sessions.getNewStamp(NOW_MICROS), FINGERPRINT), 0);
    entry.addResult(WriteStatus.APPLIED, entry.getEndOffset(), "");
    entry.addChangeCount(1);
    sessions.logCommit(state.getPosition().index(), entry);
    apply(entry.seal(NOW_MICROS));
  }

  private byte[] sealEpoch(long historyEndOffset, boolean keepsLog) {
    var entry = new EntryBuilder(state.getPosition());
    entry.addEpoch(new Epoch(1, historyEndOffset), keepsLog, true, UnreliableTimes.NONE);
    return entry.seal(NOW_MICROS);
  }

  private void apply(byte[] payload) {
    boolean unused = state.apply(state.getPosition().index() + 1, payload, 0);
  }

  private void copyState(LogPosition logStart) {
    var output = new ByteWriter();
    state.write(logStart, output);
    state = LogState.read(new ByteReader(output.toByteArray()));
  }
}
