package io.lodestar.kafka.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.lodestar.core.security.AuthenticationException;
import io.lodestar.core.security.Authenticator;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Authenticates with SASL's mechanism PLAIN, whose password is the caller's token. */
final class SaslHandler {
  private static final String MECHANISM = "PLAIN";

  private final @Nullable Authenticator authenticator;

  /** Without {@code authenticator} the connections have no TLS, and SASL is refused. */
  SaslHandler(@Nullable Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  SaslHandshakeResponseData handleHandshake(
      SaslHandshakeRequestData request, short version, ConsumerSession session) {
    Errors error = Errors.NONE;
    if (authenticator == null) {
      error = Errors.ILLEGAL_SASL_STATE;
    } else if (version == 0) {
      error = Errors.UNSUPPORTED_VERSION;
    } else if (!request.mechanism().equals(MECHANISM)) {
      error = Errors.UNSUPPORTED_SASL_MECHANISM;
    }
    session.expectsSaslToken = error == Errors.NONE;
    session.closesAfterResponse = error != Errors.NONE;
    return new SaslHandshakeResponseData()
        .setErrorCode(error.code())
        .setMechanisms(authenticator == null ? List.of() : List.of(MECHANISM));
  }

  SaslAuthenticateResponseData handleAuthenticate(
      SaslAuthenticateRequestData request, ConsumerSession session) {
    if (!session.expectsSaslToken || authenticator == null || session.tlsSession == null) {
      return refuseCaller(session, Errors.ILLEGAL_SASL_STATE, "SaslHandshake must come first");
    }
    session.expectsSaslToken = false;
    // RFC 4616: the authorization identity, the user name and the password.
    List<String> fields = Splitter.on('\0').splitToList(new String(request.authBytes(), UTF_8));
    if (fields.size() != 3 || fields.getLast().isBlank()) {
      return refuseCaller(
          session, Errors.SASL_AUTHENTICATION_FAILED, "the password must be a Lodestar token");
    }
    try {
      session.caller =
          authenticator.authenticate(session.tlsSession, fields.getLast().strip(), Instant.now());
      return new SaslAuthenticateResponseData().setErrorMessage(null);
    } catch (AuthenticationException e) {
      return refuseCaller(
          session, Errors.SASL_AUTHENTICATION_FAILED, String.valueOf(e.getMessage()));
    }
  }

  private static SaslAuthenticateResponseData refuseCaller(
      ConsumerSession session, Errors error, String message) {
    session.closesAfterResponse = true;
    return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
  }
}
