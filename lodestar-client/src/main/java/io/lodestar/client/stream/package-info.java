/** Reads a table's changes in offset order, from cold history and from the hot log. */
package io.lodestar.client.stream;
