/**
 * The Iceberg form of a table's history: schemas, manifests, table metadata and the current-rows
 * view.
 */
package io.lodestar.history.iceberg;
