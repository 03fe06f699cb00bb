package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.idempotency.IdempotencyTable;
import io.lodestar.server.bucket.idempotency.KeyResult;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.session.KeyExpiry;
import io.lodestar.server.bucket.session.KeyOverlay;
import io.lodestar.server.bucket.session.SessionLimits;
import io.lodestar.server.bucket.session.SessionOverlay;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a new epoch keeps of the sessions. */
class SessionEpochTest {
  private static final Schema SCHEMA = Schema.parse("id BIGINT", "id");
  private static final long NOW_MICROS = 1_000_000_000;
  private static final long FINGERPRINT = 7;

  private final MemoryAccount keyMemory =
      new MemoryBudget(1 << 30).openAccount(MemoryPool.IDEMPOTENCY_KEYS, 1);
  private LogState state = new LogState();
  private long nowNanos;

  @Test
  void keptLogKeepsEveryResult() {
    commitKey(1);
    commitKey(2);
    apply(sealEpoch(0, true));
    assertThat(listKeysWithResult()).containsExactly(1L, 2L);
  }

  @Test
  void epochOnCompleteLogRestartsTheAgesOfKeys() {
    commitKey(1);
    expireKeys();
    nowNanos = TimeUnit.SECONDS.toNanos(700);
    var entry = new EntryBuilder(state.getPosition());
    entry.addEpoch(new EpochStart(1, 0, true, false, UnreliableTimes.NONE, OptionalLong.empty()));
    apply(entry.seal(NOW_MICROS));

    expireKeys();

    assertThat(listKeysWithResult()).containsExactly(1L);
  }

  @Test
  void replacedLogKeepsOnlyResultsThatItShowsToBeCommitted() {
    commitKey(1);
    commitKey(2);
    copyState(state.getPosition());
    apply(sealEpoch(40, false));
    assertThat(listKeysWithResult()).containsExactly(1L);
    assertThat(findKey(2)).isEqualTo(KeyResult.ofUnknownOutcome(2, FINGERPRINT));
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
    var sessions = createOverlay();
    long laterMicros = 3 * NOW_MICROS;
    assertThat(
            sessions
                .check(newBatch(1, 2 * NOW_MICROS, WriteFingerprints.NONE), SCHEMA, laterMicros)
                .refusal())
        .isEqualTo(Refusal.SESSION_EXPIRED);
    long newStamp = sessions.getNewStamp(laterMicros);
    assertThat(sessions.check(newBatch(2, newStamp, WriteFingerprints.NONE), SCHEMA, laterMicros))
        .isNull();
  }

  @Test
  void keyOpensAgainAfterEpochEntryOfFormatVersion1() {
    commitKey(1);
    byte[] current = sealEpoch(0, true);
    byte[] version1 = Arrays.copyOf(current, current.length - 1);
    version1[Long.BYTES] = 1;
    apply(version1);
    commitKey(1);
    assertThat(findKey(1).offset()).isEqualTo(1);
  }

  @Test
  void repetitionInUncommittedTailKeepsCommittedResult() {
    commitKey(1);
    commitKey(2);
    var entry = new EntryBuilder(state.getPosition());
    var sessions = createOverlay();
    assertThat(sessions.admit(newBatch(2, NOW_MICROS, FINGERPRINT), entry).nextSequence)
        .isEqualTo(1);
    apply(entry.seal(NOW_MICROS));
    commitKey(3);
    apply(sealEpoch(40, false));
    assertThat(listKeysWithResult()).containsExactly(1L, 2L);
  }

  @Test
  void fullIdempotencyTableRefusesOnlyNewKeysAndEvictsNone() {
    var sessions = createOverlay();
    int keyCount = 0;
    while (sessions.check(newBatch(-1, NOW_MICROS, FINGERPRINT), SCHEMA, NOW_MICROS) == null) {
      commitKey(++keyCount);
    }
    assertThat(keyCount).isGreaterThan(1_100_000);
    assertThat(sessions.check(newBatch(-1, NOW_MICROS, FINGERPRINT), SCHEMA, NOW_MICROS).refusal())
        .isEqualTo(Refusal.OVERLOADED);
    assertThat(sessions.check(newBatch(1, NOW_MICROS, FINGERPRINT), SCHEMA, NOW_MICROS)).isNull();
    assertThat(sessions.check(newBatch(-1, NOW_MICROS, WriteFingerprints.NONE), SCHEMA, NOW_MICROS))
        .isNull();
    assertThat(LongStream.rangeClosed(1, keyCount).filter(key -> findKey(key).offset() != key - 1))
        .isEmpty();
  }

  @Test
  void fullMemoryBudgetRefusesOnlyNewKeys() {
    commitKey(1);
    keyMemory.acquire(keyMemory.getLimitBytes());
    var sessions = createOverlay();
    assertThat(sessions.check(newBatch(2, NOW_MICROS, FINGERPRINT), SCHEMA, NOW_MICROS).message())
        .contains("idempotency keys", String.valueOf(keyMemory.getLimitBytes()));
    assertThat(sessions.check(newBatch(1, NOW_MICROS, FINGERPRINT), SCHEMA, NOW_MICROS)).isNull();
    assertThat(sessions.check(newBatch(2, NOW_MICROS, WriteFingerprints.NONE), SCHEMA, NOW_MICROS))
        .isNull();
  }

  @Test
  void repetitionInFullTableTakesNoSpaceAndOutlastsTheOtherKeys() {
    for (int key = 1;
        state.getSessions().getKeys().getByteCount() < IdempotencyTable.MAX_BYTES;
        key++) {
      commitKey(key);
    }
    expireKeys();
    long byteCount = state.getSessions().getKeys().getByteCount();

    nowNanos = TimeUnit.SECONDS.toNanos(599);
    var entry = new EntryBuilder(state.getPosition());
    WriteRequestBatch repetition = newBatch(1, NOW_MICROS, FINGERPRINT);
    assertThat(createOverlay().check(repetition, SCHEMA, NOW_MICROS)).isNull();
    assertThat(createOverlay().admit(repetition, entry).nextSequence).isEqualTo(1);
    apply(entry.seal(NOW_MICROS));
    assertThat(state.getSessions().getKeys().getByteCount()).isEqualTo(byteCount);
    copyState(state.getPosition());

    nowNanos *= 2;
    expireKeys();
    assertThat(listKeysWithResult()).containsExactly(1L);
    nowNanos *= 2;
    expireKeys();
    assertThat(state.getSessions().getKeys().isEmpty()).isTrue();
  }

  @Test
  void repetitionThatIsDelayedInTransitUntilItsKeyExpiresIsRefused() {
    commitKey(1);
    expireKeys();
    nowNanos = TimeUnit.SECONDS.toNanos(640);
    expireKeys();

    var delayed =
        new WriteRequestBatch(
            0,
            0,
            0,
            1,
            2 * NOW_MICROS,
            FINGERPRINT,
            0,
            0,
            595_000,
            0,
            0,
            1,
            new byte[0],
            0,
            0,
            Long.MAX_VALUE);
    assertThat(createOverlay().check(delayed, SCHEMA, NOW_MICROS).refusal())
        .isEqualTo(Refusal.POSSIBLY_DELAYED);
  }

  @Test
  void keyOfEarlierReleaseIsFoundByItsUnscopedId() {
    commitKey(1);

    for (long unscopedId : List.of(1L, 2L)) {
      var batch =
          new WriteRequestBatch(
              0,
              0,
              0,
              9,
              NOW_MICROS,
              2,
              unscopedId,
              0,
              0,
              0,
              0,
              1,
              new byte[0],
              0,
              0,
              Long.MAX_VALUE);
      assertThat(createOverlay().getKeys().resolveKey(batch).sessionId())
          .isEqualTo(unscopedId == 1 ? 1 : 9);
    }
  }

  private void expireKeys() {
    KeyOverlay keys = createOverlay().getKeys();
    var entry = new EntryBuilder(state.getPosition());
    while (keys.logExpiry(entry)) {
      apply(entry.seal(NOW_MICROS));
    }
  }

  private SessionOverlay createOverlay() {
    return new SessionOverlay(
        state.getSessions(),
        () -> SessionLimits.MAX,
        keyMemory,
        new KeyExpiry(state.getSessions(), () -> nowNanos, 600_000));
  }

  private KeyResult findKey(long id) {
    return state.getSessions().getKeys().find(id);
  }

  private static WriteRequestBatch newBatch(long sessionId, long stamp, long fingerprint) {
    return new WriteRequestBatch(
        0,
        0,
        0,
        sessionId,
        stamp,
        fingerprint,
        0,
        0,
        0,
        0,
        0,
        1,
        new byte[0],
        0,
        0,
        Long.MAX_VALUE);
  }

  private List<Long> listKeysWithResult() {
    return LongStream.rangeClosed(1, 3)
        .filter(id -> findKey(id) != null && findKey(id).status() != null)
        .boxed()
        .toList();
  }

  private void commitKey(long sessionId) {
    var sessions = createOverlay();
    var entry = new EntryBuilder(state.getPosition());
    entry.startSession(newBatch(sessionId, sessions.getNewStamp(NOW_MICROS), FINGERPRINT), 0);
    entry.addResult(WriteStatus.APPLIED, entry.getEndOffset(), -1, "");
    entry.addChangeCount(1);
    sessions.getKeys().logCommit(state.getPosition().index(), entry);
    apply(entry.seal(NOW_MICROS));
  }

  private byte[] sealEpoch(long historyEndOffset, boolean keepsLog) {
    var entry = new EntryBuilder(state.getPosition());
    entry.addEpoch(
        new EpochStart(
            1, historyEndOffset, keepsLog, true, UnreliableTimes.NONE, OptionalLong.empty()));
    return entry.seal(NOW_MICROS);
  }

  private void apply(byte[] payload) {
    boolean unused = state.apply(state.getPosition().index() + 1, payload, nowNanos);
  }

  private void copyState(LogPosition logStart) {
    var output = new ByteWriter();
    state.write(logStart, 0, output);
    state = LogState.read(new ByteReader(output.toByteArray()), _ -> List.of());
  }
}
