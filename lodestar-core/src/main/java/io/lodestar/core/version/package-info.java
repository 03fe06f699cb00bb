/** Releases, the cluster versions that they support, and the negotiation of a connection's. */
package io.lodestar.core.version;
