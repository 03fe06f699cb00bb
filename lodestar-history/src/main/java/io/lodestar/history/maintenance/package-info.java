/** Compaction, base writing and file collection: when they are due, and the tasks that do them. */
package io.lodestar.history.maintenance;
