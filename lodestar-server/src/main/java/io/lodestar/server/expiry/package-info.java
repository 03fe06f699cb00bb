/** Finds the rows that have outlived their table's TTL, and paces their deletion. */
package io.lodestar.server.expiry;
