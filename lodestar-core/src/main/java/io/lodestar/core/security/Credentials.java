package io.lodestar.core.security;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A directory with the cluster's {@code ca.crt} and one identity: {@code tls.crt} with {@code
 * tls.key}, or {@code token}.
 *
 * @param token the contents of the token file, or an empty string
 */
public record Credentials(Path directory, String token) {
  public static final String AUTHORITY_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String KEY_FILE = "tls.key";
  public static final String TOKEN_FILE = "token";

  /** Reads a directory, or throws {@link IllegalArgumentException} naming what is missing. */
  public static Credentials load(Path directory) {
    checkArgument(
        Files.isRegularFile(directory.resolve(AUTHORITY_FILE)),
        "the credentials directory %s has no %s",
        directory,
        AUTHORITY_FILE);
    Path tokenFile = directory.resolve(TOKEN_FILE);
    try {
      var credentials =
          new Credentials(
              directory, Files.exists(tokenFile) ? Files.readString(tokenFile).strip() : "");
      checkArgument(
          credentials.hasCertificate() || !credentials.token.isEmpty(),
          "the credentials directory %s has neither %s nor %s",
          directory,
          CERTIFICATE_FILE,
          TOKEN_FILE);
      return credentials;
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + tokenFile + ": " + e, e);
    }
  }

  /** Reads the certificates of a PEM file. */
  public static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      checkArgument(!certificates.isEmpty(), "%s holds no certificate", file);
      return certificates;
    } catch (IOException | CertificateException e) {
      throw new IllegalArgumentException("cannot read the certificates in " + file + ": " + e, e);
    }
  }

  public Path getAuthorityFile() {
    return directory.resolve(AUTHORITY_FILE);
  }

  public Path getCertificateFile() {
    return directory.resolve(CERTIFICATE_FILE);
  }

  public Path getKeyFile() {
    return directory.resolve(KEY_FILE);
  }

  public boolean hasCertificate() {
    return Files.exists(getCertificateFile());
  }

  @Override
  public String toString() {
    return "credentials in " + directory;
  }
}
