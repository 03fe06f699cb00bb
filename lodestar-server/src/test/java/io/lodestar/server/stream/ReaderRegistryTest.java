package io.lodestar.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.stream.ReaderRpcs;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReaderRegistryTest {
  @Test
  void snapshotRoundTripKeepsTheMergedOffsets() {
    var commits = new ByteWriter();
    ReaderRegistry.writeCommit(
        7, 3, new ReaderRpcs.ReaderOffsets("job", Map.of(0, 5L), 1), commits);
    ReaderRegistry.writeCommit(
        7, 3, new ReaderRpcs.ReaderOffsets("job", Map.of(2, 9L), 2), commits);
    var registry = new ReaderRegistry();
    registry.installSnapshot(commits.toByteArray());

    var expected = new ByteWriter();
    var merged = new TreeMap<>(Map.of(0, 5L, 2, 9L));
    ReaderRegistry.writeCommit(7, 3, new ReaderRpcs.ReaderOffsets("job", merged, 2), expected);
    assertThat(registry.createSnapshot()).isEqualTo(expected.toByteArray());
    registry.installSnapshot(new byte[0]);
    assertThat(registry.createSnapshot()).isEmpty();
  }
}
