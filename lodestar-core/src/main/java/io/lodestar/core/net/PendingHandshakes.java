package io.lodestar.core.net;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.lodestar.core.net.IdentityLoader.Identity;
import io.lodestar.core.runtime.Address;

/**
 * Lets a new connection continue the TLS handshake of a closed one. Callers reconnect after a
 * second of silence. If each attempt began a handshake, an acceptor with a longer backlog would
 * complete only those that nobody waits for, and its backlog would never shrink.
 */
final class PendingHandshakes {
  /** What two connections must share for one to continue the other's handshake. */
  record Target(NettyEventLoop loop, Address address, Hello hello, Identity identity) {}

  private final SetMultimap<Target, OutboundHandshake> handshakes = LinkedHashMultimap.create();

  synchronized void addHandshake(Target target, OutboundHandshake handshake) {
    handshakes.put(target, handshake);
    handshake.runWhenFinished(() -> removeHandshake(target, handshake));
  }

  /** Returns whether {@code connection} got a handshake. Call it on the loop of {@code target}. */
  synchronized boolean transferHandshake(Target target, NettyConnection connection) {
    for (OutboundHandshake handshake : handshakes.get(target)) {
      if (handshake.replaceClosedConnection(connection)) {
        return true;
      }
    }
    return false;
  }

  private synchronized void removeHandshake(Target target, OutboundHandshake handshake) {
    handshakes.remove(target, handshake);
  }
}
