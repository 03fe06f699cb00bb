/** When a table is compacted, gets bases, expires and is collected. */
package io.lodestar.server.history.maintenance;
