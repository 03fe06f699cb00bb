/** The commands that define, write and read tables. */
package io.lodestar.cli.data;
