package io.lodestar.core.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import io.lodestar.core.rpc.Json;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.time.Instant;
import java.util.Base64;
import java.util.List;

/**
 * Bearer tokens: JSON Web Tokens that the cluster's certificate authority signs with ES256. The
 * header is fixed, so a token cannot choose its own algorithm.
 */
public final class Tokens {
  private static final String ALGORITHM = "SHA256withECDSAinP1363Format";
  private static final String HEADER =
      encodePart("{\"alg\":\"ES256\",\"typ\":\"JWT\"}".getBytes(US_ASCII));

  /** The standard claims for the subject, the space-separated grants and the expiry in seconds. */
  private record Claims(String sub, String scope, long exp) {}

  private Tokens() {}

  public static String issue(Caller caller, Instant expiry, PrivateKey authorityKey)
      throws GeneralSecurityException {
    String scope = String.join(" ", caller.grants().stream().map(Grant::toString).toList());
    var claims = new Claims(caller.name(), scope, expiry.getEpochSecond());
    String signedText = HEADER + "." + encodePart(Json.encode(claims));
    Signature signer = Signature.getInstance(ALGORITHM);
    signer.initSign(authorityKey);
    signer.update(signedText.getBytes(US_ASCII));
    return signedText + "." + encodePart(signer.sign());
  }

  static Caller verify(String token, List<PublicKey> authorityKeys) throws AuthenticationException {
    List<String> parts = Splitter.on('.').splitToList(token);
    if (parts.size() != 3
        || !parts.get(0).equals(HEADER)
        || authorityKeys.stream().noneMatch(key -> isSignedBy(key, parts))) {
      throw new AuthenticationException("the token was not issued by this cluster's authority");
    }
    Claims claims =
        Json.decodeKnownFields(Base64.getUrlDecoder().decode(parts.get(1)), Claims.class);

    var grants = Splitter.on(' ').omitEmptyStrings().splitToStream(claims.scope());
    return new Caller(claims.sub(), grants.map(Grant::parse).toList(), claims.exp());
  }

  private static boolean isSignedBy(PublicKey key, List<String> parts) {
    try {
      Signature verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(key);
      verifier.update((parts.get(0) + "." + parts.get(1)).getBytes(US_ASCII));
      return verifier.verify(Base64.getUrlDecoder().decode(parts.get(2)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }

  private static String encodePart(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
