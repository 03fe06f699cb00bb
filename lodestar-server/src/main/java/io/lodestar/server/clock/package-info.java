/** The time on which a majority of the nodes' clocks agree. */
package io.lodestar.server.clock;
