package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.lodestar.core.testing.ForkedJvm;
import io.lodestar.server.config.Machine;
import io.lodestar.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A missing directory stands for one that is full or mounted noexec, which needs privileges. */
class NativeLibrariesTest {
  private static final String UNUSABLE_DIRECTORY = "/dev/null/missing";

  /** Its argument is the data directory. The invalid location ends the start before any socket. */
  static final class NodeStart {
    static void main(String[] arguments) {
      var config =
          new ServerConfig(
              Map.of("data-dir", arguments[0], "blob.location", "invalid://store"),
              Machine.detect());
      assertThatThrownBy(() -> ServerMain.runServer(config))
          .hasMessageContaining("cannot open the blob store");
      assertThat(Zstd.decompress(Zstd.compress(new byte[] {7}), 1)).containsExactly(7);
    }
  }

  static final class FailedLoad {
    static void main() {
      assertThatThrownBy(() -> NativeLibraries.loadZstandard(Path.of("/dev/null/data")))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll(
              "java.io.tmpdir=" + UNUSABLE_DIRECTORY, "data-dir=/dev/null/data");
    }
  }

  @Test
  void nodeLoadsZstandardAtItsStartWithoutTemporaryDirectory(@TempDir Path directory)
      throws Exception {
    ForkedJvm.runMain(
        "-Djava.io.tmpdir=" + UNUSABLE_DIRECTORY, NodeStart.class, directory.toString());
  }

  @Test
  void failureNamesBothDirectories() throws Exception {
    ForkedJvm.runMain("-Djava.io.tmpdir=" + UNUSABLE_DIRECTORY, FailedLoad.class);
  }
}
