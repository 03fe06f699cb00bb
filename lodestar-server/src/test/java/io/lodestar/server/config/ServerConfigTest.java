package io.lodestar.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.runtime.Address;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ServerConfigTest {
  private static final Machine MACHINE = new Machine(6, 8L << 30, 4L << 30);

  private static ServerConfig createConfig(Map<String, String> settings) {
    Map<String, String> merged = new TreeMap<>(Map.of("data-dir", "data", "blob.location", "blob"));
    merged.putAll(settings);
    return new ServerConfig(merged, MACHINE);
  }

  @Test
  void derivesDefaultsFromMachineAndOtherSettings() {
    ServerConfig config = createConfig(Map.of("address", "localhost:7500"));
    assertThat(config.get(Settings.SHARD_COUNT)).isEqualTo(2);
    assertThat(config.get(Settings.SEEDS)).containsExactly(new Address("localhost", 7500));
  }

  @Test
  void namesUnknownSetting() {
    assertThatThrownBy(() -> createConfig(Map.of("wal.segmentsize", "1MiB")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("unknown setting 'wal.segmentsize'", "wal.segment-size");
  }

  @Test
  void namesInvalidSetting() {
    assertThatThrownBy(() -> createConfig(Map.of("repair.delay", "soon")))
        .hasMessageContainingAll("repair.delay=soon", "30s");
    assertThatThrownBy(() -> createConfig(Map.of("wal.segment-size", "1KiB")))
        .hasMessageContainingAll("wal.segment-size", "minimum");
  }

  @Test
  void namesMissingSetting() {
    assertThatThrownBy(() -> new ServerConfig(Map.of("blob.location", "blob"), MACHINE))
        .hasMessage("setting 'data-dir' is required");
  }
}
