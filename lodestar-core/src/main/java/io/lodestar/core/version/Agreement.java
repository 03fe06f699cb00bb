package io.lodestar.core.version;

/**
 * The result of a handshake, which lasts as long as its connection.
 *
 * @param protocolVersion the cluster version whose encoding the connection uses
 */
public record Agreement(int protocolVersion, Release peerRelease) {}
