package io.lodestar.server.network;

/**
 * The traffic that yields on a congested network, most urgent first. Requests, confirmations of
 * leadership and replication come before all of it, and are never limited.
 */
public enum TrafficClass {
  LIVE_STREAM,
  CATCH_UP,
  TRANSFER
}
