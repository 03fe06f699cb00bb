package io.lodestar.server.node;

import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Credentials;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives a node's transport from its settings, and refuses an unprotected one beyond loopback. */
final class TransportSettings {
  private static final Logger LOG = LoggerFactory.getLogger(TransportSettings.class);

  private TransportSettings() {}

  static TransportConfig load(ServerConfig config) {
    Credentials credentials = config.get(Settings.CREDENTIALS).map(Credentials::load).orElse(null);
    Address address = config.get(Settings.LISTEN_ADDRESS);
    if (credentials != null) {
      checkCertificate(credentials);
    } else if (!isLoopback(address.host())) {
      if (!config.get(Settings.INSECURE)) {
        throw new ConfigException(
            "refusing to listen on "
                + address
                + " without TLS: set 'security.credentials' (see 'lodestar certs init'), or start with --insecure");
      }
      LOG.warn(
          "Listening on {} without TLS: whoever reaches it can read, change and delete all data",
          address);
    }
    return new TransportConfig(
        credentials, config.get(Settings.REVOKED_CALLERS), config.get(Settings.MAX_CONNECTIONS));
  }

  /** Every peer would refuse such a certificate, with an error that is harder to trace. */
  private static void checkCertificate(Credentials credentials) {
    Path file = credentials.getCertificateFile();
    var certificate = Credentials.readCertificates(file).getFirst();
    if (!certificate
        .getSubjectX500Principal()
        .getName()
        .contains("OU=" + Authenticator.NODE_UNIT)) {
      throw new ConfigException(file + " is not the certificate of a node");
    }
    try {
      certificate.checkValidity();
    } catch (CertificateException e) {
      throw new ConfigException(file + " is not valid now: " + e.getMessage(), e);
    }
  }

  private static boolean isLoopback(String host) {
    try {
      return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException e) {
      throw new ConfigException("the host '" + host + "' of the listen address is unknown", e);
    }
  }
}
