package io.lodestar.cli.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Credentials;
import io.lodestar.core.security.Grant;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.core.security.Tokens;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's P-256 authority, kept in {@code DIRECTORY/authority}. Each identity that it issues
 * becomes the {@link Credentials} directory {@code DIRECTORY/NAME}. Nothing is ever overwritten.
 */
public final class CertificateAuthority {
  private static final String AUTHORITY_DIRECTORY = "authority";
  private static final String AUTHORITY_KEY_FILE = "ca.key";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Pattern HOST_NAME_SYNTAX =
      Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*");

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory, X509Certificate certificate, PrivateKey key) {
    this.directory = directory;
    this.certificate = certificate;
    this.key = key;
  }

  public static CertificateAuthority create(Path directory)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X500Name name =
        new X500NameBuilder().addRDN(BCStyle.CN, "Lodestar cluster " + UUID.randomUUID()).build();
    X509v3CertificateBuilder builder =
        startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage,
                true,
                new KeyUsage(KeyUsage.keyCertSign | KeyUsage.digitalSignature));
    Path target = createPrivateDirectory(directory, AUTHORITY_DIRECTORY);
    writePrivateFile(
        target.resolve(AUTHORITY_KEY_FILE),
        formatPem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    Files.writeString(
        target.resolve(Credentials.AUTHORITY_FILE), signCertificate(builder, keys.getPrivate()));
    return open(directory);
  }

  public static CertificateAuthority open(Path directory)
      throws IOException, GeneralSecurityException {
    Path source = directory.resolve(AUTHORITY_DIRECTORY);
    Path keyFile = source.resolve(AUTHORITY_KEY_FILE);
    checkArgument(
        Files.exists(keyFile), "%s does not exist; run 'lodestar certs init' first", keyFile);
    try (var reader = new PemReader(Files.newBufferedReader(keyFile))) {
      PemObject pem = reader.readPemObject();
      checkArgument(pem != null, "%s holds no PEM private key", keyFile);
      PrivateKey key =
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(pem.getContent()));
      return new CertificateAuthority(
          directory,
          Credentials.readCertificates(source.resolve(Credentials.AUTHORITY_FILE)).getFirst(),
          key);
    }
  }

  /** Converts host names and IP addresses, or throws {@link IllegalArgumentException}. */
  static GeneralNames parseHosts(List<String> hosts) {
    checkArgument(!hosts.isEmpty(), "a node's certificate needs at least one host");
    return new GeneralNames(
        hosts.stream().map(CertificateAuthority::parseHost).toArray(GeneralName[]::new));
  }

  /** Issues a certificate that serves {@code hosts} and holds every permission. */
  public Path issueNodeCertificate(String name, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    return issueCertificate(name, List.of(Authenticator.NODE_UNIT), parseHosts(hosts), validity);
  }

  public Path issueClientCertificate(Caller caller, Duration validity)
      throws IOException, GeneralSecurityException {
    return issueCertificate(
        caller.name(), caller.grants().stream().map(Grant::toString).toList(), null, validity);
  }

  public Path issueToken(Caller caller, Duration validity)
      throws IOException, GeneralSecurityException {
    String token = Tokens.issue(caller, Instant.now().plus(validity), key);
    Path target = createCredentialsDirectory(caller.name());
    writePrivateFile(target.resolve(Credentials.TOKEN_FILE), token + "\n");
    return target;
  }

  private Path issueCertificate(
      String name, List<String> units, @Nullable GeneralNames hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    var subject = new X500NameBuilder();
    units.forEach(unit -> subject.addRDN(BCStyle.OU, unit));
    KeyPair keys = generateKeys();
    X500Name issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    // Only a node's certificate is valid for a server, so that no client can impersonate a node.
    KeyPurposeId[] purposes =
        hosts == null
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder builder =
        startCertificate(
                issuer, subject.addRDN(BCStyle.CN, name).build(), keys.getPublic(), validity)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    if (hosts != null) {
      builder.addExtension(Extension.subjectAlternativeName, false, hosts);
    }
    Path target = createCredentialsDirectory(name);
    writePrivateFile(
        target.resolve(Credentials.KEY_FILE),
        formatPem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    Files.writeString(target.resolve(Credentials.CERTIFICATE_FILE), signCertificate(builder, key));
    return target;
  }

  private Path createCredentialsDirectory(String name) throws IOException {
    checkArgument(
        NAME_SYNTAX.matcher(name).matches(),
        "invalid name '%s'; expected up to 64 letters, digits, dots, hyphens or underscores",
        name);
    Path target = createPrivateDirectory(directory, name);
    Files.copy(
        directory.resolve(AUTHORITY_DIRECTORY).resolve(Credentials.AUTHORITY_FILE),
        target.resolve(Credentials.AUTHORITY_FILE));
    return target;
  }

  private static GeneralName parseHost(String host) {
    if (InetAddresses.isInetAddress(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    checkArgument(
        HOST_NAME_SYNTAX.matcher(host).matches(),
        "invalid host '%s'; expected a name or an IP address, without a port",
        host);
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws IOException, GeneralSecurityException {
    try {
      return formatPem(
          "CERTIFICATE",
          builder
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
              .getEncoded());
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign the certificate: " + e.getMessage(), e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  private static Path createPrivateDirectory(Path parent, String name) throws IOException {
    Path target = Files.createDirectories(parent).resolve(name);
    checkArgument(!Files.exists(target), "%s exists already, and is never overwritten", target);
    return Files.createDirectory(
        target, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static void writePrivateFile(Path file, String content) throws IOException {
    Files.writeString(PrivateFiles.createSecretFile(file), content);
  }
}
