package io.lodestar.kafka.protocol;

import io.lodestar.core.net.TlsContexts;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** The gateway's certificate, and the authority of its callers. */
public record GatewayTls(SSLContext context, Authenticator authenticator) {
  public static GatewayTls load(Credentials credentials, Set<String> revokedCallers) {
    return new GatewayTls(
        TlsContexts.createServerContext(credentials).context(),
        new Authenticator(credentials, revokedCallers));
  }

  SSLSocket acceptHandshake(Socket socket) throws IOException {
    var tlsSocket =
        (SSLSocket) context.getSocketFactory().createSocket(socket, null, /* autoClose= */ true);
    tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3"});
    tlsSocket.setWantClientAuth(true);
    tlsSocket.startHandshake();
    return tlsSocket;
  }
}
