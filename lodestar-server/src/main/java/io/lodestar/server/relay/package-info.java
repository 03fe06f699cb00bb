/** Connections between two nodes through a third, while their own link is cut. */
package io.lodestar.server.relay;
