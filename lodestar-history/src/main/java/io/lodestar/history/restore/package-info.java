/** Copies a table's history, up to its end or to a time, as the history of a new table. */
package io.lodestar.history.restore;
