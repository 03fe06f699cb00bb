/** The read-only Iceberg REST catalog. */
package io.lodestar.server.catalog;
