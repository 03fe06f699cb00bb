package io.lodestar.core.net;

import io.lodestar.core.security.Credentials;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives new outbound connections the credentials that were renewed on disk. Thread-safe. */
final class IdentityLoader {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityLoader.class);

  record Identity(Credentials credentials, SslContext tls) {}

  private final Path directory;
  private Identity identity;
  private List<Long> modificationTimes;

  IdentityLoader(Credentials credentials) {
    directory = credentials.directory();
    modificationTimes = readModificationTimes();
    identity = createIdentity(credentials);
  }

  /**
   * Blocks. It keeps the last identity while the files are invalid, as during their replacement.
   */
  synchronized Identity loadIdentity() {
    List<Long> currentTimes = readModificationTimes();
    if (!currentTimes.equals(modificationTimes)) {
      try {
        identity = createIdentity(Credentials.load(directory));
        modificationTimes = currentTimes;
      } catch (IllegalArgumentException e) {
        LOG.warn("Cannot reload the credentials in {}: {}", directory, e.getMessage());
      }
    }
    return identity;
  }

  private static Identity createIdentity(Credentials credentials) {
    return new Identity(credentials, TlsContexts.createClientContext(credentials));
  }

  private List<Long> readModificationTimes() {
    return Stream.of(
            Credentials.AUTHORITY_FILE,
            Credentials.CERTIFICATE_FILE,
            Credentials.KEY_FILE,
            Credentials.TOKEN_FILE)
        .map(name -> directory.resolve(name).toFile().lastModified())
        .toList();
  }
}
