/** The tasks that the controller hands out, and when compaction and bases are due. */
package io.lodestar.history.maintenance;
