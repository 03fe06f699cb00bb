package io.lodestar.server.node;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;

/** Loads the native code that a node cannot run without, so that no later use of it can fail. */
final class NativeLibraries {
  private NativeLibraries() {}

  /**
   * Unpacks Zstandard into the temporary directory, or into {@code dataDirectory} if that one is
   * full or mounted noexec. In this order, a node also starts on a full data volume.
   */
  static void loadZstandard(Path dataDirectory) throws IOException {
    try {
      Native.load();
    } catch (LinkageError temporaryFailure) {
      try {
        Native.load(dataDirectory.toFile());
      } catch (LinkageError e) {
        throw new IOException(
            ("cannot load the Zstandard library from java.io.tmpdir=%s (%s) or data-dir=%s (%s);"
                    + " one of them needs 2 MiB of free space and a mount without noexec")
                .formatted(
                    System.getProperty("java.io.tmpdir"),
                    getFirstLine(temporaryFailure),
                    dataDirectory,
                    getFirstLine(e)),
            e);
      }
    }
  }

  private static String getFirstLine(LinkageError failure) {
    return String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
  }
}
