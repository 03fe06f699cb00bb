package io.lodestar.parquet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;

/** Opens the files that a plan names. Implementations are thread-safe. */
@FunctionalInterface
public interface FileOpener {
  /** Opens the file at {@code location}, which has {@code length} bytes. */
  RangeSource open(String location, long length) throws IOException;

  /** Returns an opener for absolute paths, {@code file:} URIs and HTTP URLs. */
  static FileOpener newDefault() {
    HttpFileOpener http = new HttpFileOpener(HttpFileOpener.DEFAULT_REQUEST_TIMEOUT);
    return (location, length) -> {
      if (location.startsWith("http://") || location.startsWith("https://")) {
        return http.open(location, length);
      }
      return new LocalFileSource(
          location.startsWith("file:") ? Path.of(URI.create(location)) : Path.of(location));
    };
  }
}
