/** The immutable objects that describe a table's history, and their names in the blob store. */
package io.lodestar.history.metadata;
