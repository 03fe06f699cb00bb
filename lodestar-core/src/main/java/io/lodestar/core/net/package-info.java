/** The production environment: Netty event loops, TCP framing, the handshake and TLS. */
package io.lodestar.core.net;
