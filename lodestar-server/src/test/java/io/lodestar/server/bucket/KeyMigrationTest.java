package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.bucket.idempotency.IdempotencyTable;
import io.lodestar.server.bucket.idempotency.KeyResult;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.session.Session;
import io.lodestar.server.bucket.session.SessionTable;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States and entries of the formats in which an idempotency key was a session. */
class KeyMigrationTest {
  private static final long FINGERPRINT = 7;
  private static final long STAMP = 500;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keysAndSessionsOfOldStateKeepTheirResults(int version) {
    var output = new ByteWriter();
    readOldState(version).write(LogPosition.EMPTY_LOG, 0, output);
    SessionTable sessions = readState(output).getSessions();

    assertThat(sessions.getSessions()).map(Session::getId).containsExactly(1L);
    assertThat(sessions.find(1).getOffset(0)).isEqualTo(10);
    assertThat(sessions.getKeys().find(2))
        .isEqualTo(new KeyResult(2, FINGERPRINT, WriteStatus.APPLIED, 11, "", false));
    assertThat(sessions.getKeys().find(3).error()).isEqualTo("overflow");
    assertThat(sessions.getKeyAges().getMaxStamp()).isEqualTo(STAMP);
  }

  @Test
  void oldEntriesRepeatAndExpireKeys() {
    LogState state = readOldState(2);
    var entry = new EntryBuilder(state.getPosition());
    entry.startSession(
        new WriteRequestBatch(
            0, 0, 0, 2, STAMP, FINGERPRINT, 0, 0, 0, 0, 0, 1, new byte[0], 0, 0, Long.MAX_VALUE),
        1);
    entry.startSession(
        new WriteRequestBatch(
            0, 0, 0, 4, STAMP, FINGERPRINT, 0, 0, 0, 1, 0, 1, new byte[0], 0, 0, Long.MAX_VALUE),
        1);
    entry.addExpiry(3);
    entry.addExpiry(5);
    byte[] payload = entry.seal(1);
    payload[Long.BYTES] = 2;

    assertThat(state.apply(10, payload, 0)).isTrue();
    state.getSessions().expireKeys(9, STAMP);

    IdempotencyTable keys = state.getSessions().getKeys();
    assertThat(keys.find(2).offset()).isEqualTo(11);
    assertThat(keys.find(3)).isNull();
    assertThat(keys.find(4)).isEqualTo(KeyResult.ofUnknownOutcome(4, FINGERPRINT));
  }

  private static LogState readOldState(int version) {
    var output = new ByteWriter();
    output.writeByte(version);
    LogPosition.EMPTY_LOG.write(output);
    output.writeString("");
    output.writeVarInt(0);
    output.writeVarLong(0);
    output.writeVarLong(9);
    output.writeLong(Long.MIN_VALUE);
    if (version == 3) {
      output.writeVarLong(0);
      output.writeBoolean(false);
    }
    output.writeVarInt(3);
    for (int id = 1; id <= 3; id++) {
      output.writeLong(id);
      output.writeLong(STAMP);
      output.writeVarLong(id == 1 ? 0 : FINGERPRINT);
      if (version == 3 && id > 1) {
        output.writeVarLong(9 - id);
      }
      output.writeVarLong(0);
      output.writeVarLong(1);
      output.writeByte((id == 3 ? WriteStatus.REJECTED : WriteStatus.APPLIED).getCode());
      output.writeVarLong(id == 3 ? 0 : 9 + id);
      output.writeString(id == 3 ? "overflow" : "");
    }
    if (version == 3) {
      output.writeBoolean(false);
      UnreliableTimes.NONE.write(output);
    }
    return readState(output);
  }

  private static LogState readState(ByteWriter encoded) {
    return LogState.read(new ByteReader(encoded.toByteArray()), _ -> List.of());
  }
}
