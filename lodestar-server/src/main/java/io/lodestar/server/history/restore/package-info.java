/** Dropped tables, their purges, and restores. */
package io.lodestar.server.history.restore;
