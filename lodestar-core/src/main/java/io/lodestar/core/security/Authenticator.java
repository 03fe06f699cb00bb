package io.lodestar.core.security;

import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Derives a {@link Caller} from a token or a client certificate. In a certificate's subject, the
 * common name is the caller's name, and each organizational unit is a grant or {@link #NODE_UNIT}.
 * Thread-safe.
 */
public final class Authenticator {
  /** The organizational unit that marks the certificate of a node. */
  public static final String NODE_UNIT = "lodestar-node";

  private final List<PublicKey> authorityKeys;
  private final Set<String> revokedCallers;
  private volatile Set<String> revokedClients = Set.of();

  public Authenticator(Credentials credentials, Set<String> revokedCallers) {
    authorityKeys =
        Credentials.readCertificates(credentials.getAuthorityFile()).stream()
            .map(X509Certificate::getPublicKey)
            .toList();
    this.revokedCallers = revokedCallers;
  }

  /** Uses {@code token} unless it is empty, and else the certificate that TLS has verified. */
  public Caller authenticate(SSLSession session, String token, Instant now)
      throws AuthenticationException {
    Caller caller =
        token.isEmpty() ? readCertificate(session) : Tokens.verify(token, authorityKeys);
    String refusal = findRefusal(caller, now);
    if (refusal != null) {
      throw new AuthenticationException(refusal);
    }
    return caller;
  }

  /**
   * Replaces the names that the cluster has revoked. They do not apply to nodes, which could
   * otherwise never undo a mistake.
   */
  public void setRevokedClients(Collection<String> names) {
    revokedClients = Set.copyOf(names);
  }

  /** Returns why {@code caller} has no access any more, or null if it has. */
  public @Nullable String findRefusal(Caller caller, Instant now) {
    if (caller.isExpired(now)) {
      return caller.formatExpiry();
    }
    return revokedCallers.contains(caller.name())
            || (revokedClients.contains(caller.name()) && !caller.isNode())
        ? "the credentials of '" + caller.name() + "' are revoked"
        : null;
  }

  private static Caller readCertificate(SSLSession session) throws AuthenticationException {
    try {
      String name = "";
      List<Grant> grants = new ArrayList<>();
      for (Rdn part : new LdapName(session.getPeerPrincipal().getName()).getRdns()) {
        String value = part.getValue().toString();
        if (part.getType().equals("CN")) {
          name = value;
        } else if (part.getType().equals("OU")) {
          grants.add(
              value.equals(NODE_UNIT)
                  ? new Grant(Permission.NODE, Grant.ALL_TABLES)
                  : Grant.parse(value));
        }
      }
      var caller = new Caller(name, grants);
      var certificate = (X509Certificate) session.getPeerCertificates()[0];
      // TLS has checked a node's certificate. A wrong clock must not cut its established links.
      return caller.isNode()
          ? caller
          : new Caller(name, grants, certificate.getNotAfter().toInstant().getEpochSecond());
    } catch (SSLPeerUnverifiedException e) {
      throw new AuthenticationException(
          "the caller presented neither a token nor a certificate of this cluster's authority");
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new AuthenticationException("invalid certificate subject: " + e.getMessage());
    }
  }
}
