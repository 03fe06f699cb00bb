package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.bucket.epoch.Epoch;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.session.Session;
import io.lodestar.server.bucket.session.SessionTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States of the formats in which an idempotency key was a session. */
class KeyMigrationTest {
  private static final long FINGERPRINT = 7;
  private static final long STAMP = 500_000;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void sessionsOfOldStateKeepTheirResultsAndKeysRaiseTheHorizon(int version) {
    var output = new ByteWriter();
    readOldState(version).write(LogPosition.EMPTY_LOG, output);
    LogState state = readState(output);
    SessionTable sessions = state.getSessions();

    assertThat(sessions.getSessions()).map(Session::getId).containsExactly(1L);
    assertThat(sessions.find(1).getStatus(0)).isEqualTo(WriteStatus.APPLIED);
    assertThat(sessions.find(1).getOffset(0)).isEqualTo(10);
    assertThat(state.getKeys().getHorizonMillis())
        .isEqualTo(STAMP / 1000 + KeyIdentity.MAX_LEAD_MILLIS);
  }

  private static LogState readOldState(int version) {
    var output = new ByteWriter();
    output.writeByte(version);
    LogPosition.EMPTY_LOG.write(output);
    output.writeString("");
    output.writeVarInt(Epoch.FIRST.number());
    output.writeVarLong(Epoch.FIRST.historyEndOffset());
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
    return LogState.read(new ByteReader(encoded.toByteArray()), _ -> null);
  }
}
