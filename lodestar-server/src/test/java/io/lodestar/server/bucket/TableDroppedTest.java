package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.log.EpochStart;
import org.junit.jupiter.api.Test;

class TableDroppedTest {
  /** The encoded state is what an index flush stores and what a log reset installs. */
  @Test
  void dropSurvivesEncodingAndAnEpochThatDiscardsTheLog() {
    var state = new LogState();
    var entry = new EntryBuilder(state.getPosition());
    entry.addTableDropped();
    state.apply(1, entry.seal(1), 0);
    var encoded = new ByteWriter();
    state.write(state.getPosition(), encoded);

    LogState installed = LogState.read(new ByteReader(encoded.toByteArray()), _ -> null);
    entry.addEpoch(new EpochStart(1, 5, false, true, UnreliableTimes.NONE, false, TermLog.EMPTY));
    installed.apply(2, entry.seal(2), 0);

    assertThat(installed.getPosition().endOffset()).isEqualTo(5);
    assertThat(installed.isDropCommitted()).isTrue();
  }
}
