package io.lodestar.core.net;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.security.Credentials;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** Builds TLS 1.3 contexts that trust only the cluster's certificate authority. */
public final class TlsContexts {
  private static final String PROTOCOL = "TLSv1.3";

  private TlsContexts() {}

  /** Returns a context that verifies the server's host name. */
  public static JdkSslContext createClientContext(Credentials credentials) {
    var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (credentials.hasCertificate()) {
      builder.keyManager(
          credentials.getCertificateFile().toFile(), credentials.getKeyFile().toFile());
    }
    return build(builder, credentials);
  }

  /** Returns a context that asks for a client certificate; a caller may send a token instead. */
  public static JdkSslContext createServerContext(Credentials credentials) {
    Path certificateFile = credentials.getCertificateFile();
    checkArgument(credentials.hasCertificate(), "a node needs the certificate %s", certificateFile);
    return build(
        SslContextBuilder.forServer(certificateFile.toFile(), credentials.getKeyFile().toFile())
            .clientAuth(ClientAuth.OPTIONAL),
        credentials);
  }

  private static JdkSslContext build(SslContextBuilder builder, Credentials credentials) {
    try {
      return (JdkSslContext)
          builder
              .sslProvider(SslProvider.JDK)
              .protocols(PROTOCOL)
              .trustManager(credentials.getAuthorityFile().toFile())
              .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("invalid " + credentials + ": " + e.getMessage(), e);
    }
  }
}
