/** Identifiers and descriptions of tables, buckets and nodes. */
package io.lodestar.core.metadata;
