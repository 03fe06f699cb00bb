/** The network threads, which own the clients' connections and answer lookups from the caches. */
package io.lodestar.server.frontend;
