package io.lodestar.check.endpoint;

import io.lodestar.client.ClientConfig;
import io.lodestar.core.net.TlsContexts;
import io.lodestar.core.security.Credentials;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.Optional;

/** Gives Java and HTTP clients the credentials that the command line takes from the environment. */
public final class ClientCredentials {
  private static final Optional<Path> DIRECTORY =
      Optional.ofNullable(System.getenv("LODESTAR_CREDENTIALS")).map(Path::of);

  private ClientCredentials() {}

  public static ClientConfig createConfig(String servers) {
    return ClientConfig.of(servers).withCredentialsDirectory(DIRECTORY.orElse(null));
  }

  static HttpClient.Builder createHttpClientBuilder() {
    HttpClient.Builder builder = HttpClient.newBuilder();
    DIRECTORY.ifPresent(
        directory ->
            builder.sslContext(
                TlsContexts.createClientContext(Credentials.load(directory)).context()));
    return builder;
  }

  static String getHttpScheme() {
    return DIRECTORY.isPresent() ? "https" : "http";
  }
}
