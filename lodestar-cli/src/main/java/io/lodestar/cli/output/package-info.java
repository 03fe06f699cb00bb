/** Prints results as an aligned table, JSON Lines or CSV. */
package io.lodestar.cli.output;
