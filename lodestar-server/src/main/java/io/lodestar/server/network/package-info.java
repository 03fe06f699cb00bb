/** Divides the network between bulk traffic and requests. */
package io.lodestar.server.network;
